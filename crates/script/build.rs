//! Builds Lua 5.1, with the changes that are in two headers.

use std::env;

fn main() {
    let mut flags = env::var("CFLAGS").unwrap_or_default();
    for header in ["src/vm/resize.h", "src/vm/dialect.h"] {
        println!("cargo:rerun-if-changed={header}");
        flags += &format!(" -include {header}");
    }
    #[allow(unsafe_code)]
    // SAFETY: no other thread has started. `lua-src` has no other way to take a flag.
    unsafe {
        env::set_var("CFLAGS", flags);
    }
    lua_src::Build::new().build(lua_src::Lua51).print_cargo_metadata();
}
