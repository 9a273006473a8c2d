//! Builds Lua 5.1, with the one change that is in `src/vm/resize.h`.

use std::env;

fn main() {
    println!("cargo:rerun-if-changed=src/vm/resize.h");
    let flags = format!("{} -include src/vm/resize.h", env::var("CFLAGS").unwrap_or_default());
    #[allow(unsafe_code)]
    // SAFETY: no other thread has started. `lua-src` has no other way to take a flag.
    unsafe {
        env::set_var("CFLAGS", flags);
    }
    lua_src::Build::new().build(lua_src::Lua51).print_cargo_metadata();
}
