/* Is included before each of Lua's source files, so that a script can be stopped while a table is resized. */

/* Lua's configuration is read only once, so it must have the parts that only some files ask for. */
#define LUA_CORE
#define loslib_c
#include "lobject.h"

/* In meter.rs. */
_Bool abreast_may_move_entry(lua_State *L);

/* With up to 2^10 slots, a resize takes a millisecond at worst. */
#define SMALL_LSIZENODE 10

/* Only `resize` uses this macro, to move an entry of the table `t`. Finding `to` is the slow part. */
#undef setobjt2t
#define setobjt2t(L, to, from) \
  { if (t->lsizenode <= SMALL_LSIZENODE || abreast_may_move_entry(L)) setobj(L, to, from); }
