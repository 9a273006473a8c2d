//! A short run of the fuzzer. It needs `cargo build --release` first.

use std::path::Path;

use abreast_check::{Fuzzing, fuzz};

#[test]
fn hostile_requests_cost_no_more_than_their_share() {
    let options = Fuzzing {
        binary: Path::new(env!("CARGO_BIN_EXE_abreast-check")).with_file_name("abreast"),
        dir: std::env::temp_dir(),
        seed: 1,
        round: 0,
        seconds: 30,
        keep_going: false,
        short_pipelines: true,
    };
    assert_eq!(fuzz(&options).unwrap(), 0, "a round failed");
}
