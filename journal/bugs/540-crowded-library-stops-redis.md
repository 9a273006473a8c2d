# B540: an exported library at Lua's limits stops Redis from starting

**Found by:** A tester of the redesign of imports, who left it as a lead. It came with the fix of B331.

## How it showed

A library with 199 local variables that said `server` was exported with exit code 0, and no server started on the file.

## Cause

The code that declares `server` adds two local variables, and Lua allows 200. It also adds upvalues to functions, which may have 60.

## Fix

The export compiles each library as the file has it, names those that fail, and exits with 1. The file is written, and Abreast imports it.
Wrapping the library in a function would have mended the locals, but not the upvalues. Rewriting `server` as `redis` needs a parser, and an import could not undo it.

**Cost.** Each library is compiled once by the exporter. Not measured.

## Test

`a_library_with_no_room_to_declare_server_is_named`, which was seen to fail without the fix.
