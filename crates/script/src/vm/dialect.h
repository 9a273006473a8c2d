/* Is included after resize.h, and makes Lua treat strings as Redis's Lua does. */

#include <string.h>

#include "lmem.h"
#include "lstring.h"

/* `[[` is plain text inside a long string or comment. */
#undef LUA_COMPAT_LSTR

/* Lua's own `luaS_newlstr` hashes at most 32 bytes of a string, so those that differ only in the others collide.
   Of all files only lstring.c defines `lstring_c`, as nothing. So the original gets a name that nobody calls. */
#define PASTE(a, b) a##b
#define EXPAND_AND_PASTE(a, b) PASTE(a, b)
#define luaS_newlstr EXPAND_AND_PASTE(intern_outside_, lstring_c)

/* The hash decides the order of `pairs`, so it is the one that Redis has. */
static inline TString *intern_outside_lstring_c(lua_State *L, const char *bytes, size_t len) {
  stringtable *all = &G(L)->strt;
  unsigned hash = (unsigned)len;
  for (size_t at = len; at--;) hash ^= (hash << 5) + (hash >> 2) + (unsigned char)bytes[at];

  for (GCObject *old = all->hash[lmod(hash, all->size)]; old; old = old->gch.next) {
    if (old->ts.tsv.hash != hash || old->ts.tsv.len != len || memcmp(getstr(&old->ts), bytes, len)) continue;
    if (isdead(G(L), old)) changewhite(old);
    return &old->ts;
  }

  /* The sum cannot overflow, since `bytes` is in memory. */
  TString *new = luaM_malloc(L, sizeof *new + len + 1);
  GCObject **chain = &all->hash[lmod(hash, all->size)];
  *new = (TString){.tsv = {.next = *chain, .tt = LUA_TSTRING, .marked = luaC_white(G(L)), .hash = hash, .len = len}};
  ((char *)memcpy(new + 1, bytes, len))[len] = 0;
  *chain = obj2gco(new);
  if (++all->nuse > (lu_int32)all->size && all->size <= MAX_INT / 2) luaS_resize(L, 2 * all->size);
  return new;
}
