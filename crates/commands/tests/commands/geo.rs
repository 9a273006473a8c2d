//! What a comparison with Redis cannot show of geo searches: that they miss nothing, and their cost.

use crate::common::{Local, Target};
use abreast_budget::{Account, Budget, OverBudget};
use rand::prelude::*;

const TOP: f64 = 85.051_128_78;

/// A coordinate within `limit`, which is often at or near it.
fn coordinate(rng: &mut StdRng, limit: f64) -> f64 {
    let inset = *[0.0, 1e-6, 1e-2, 3.0, limit, limit].choose(rng).unwrap() * rng.random::<f64>();
    if rng.random() { limit - inset } else { inset - limit }
}

/// A grid of 200 by 200 points, a hundredth of a degree apart.
fn grid() -> Local {
    let mut local = Local::default();
    for n in 0..40_000 {
        let [x, y] = [n % 200, n / 200].map(|steps| f64::from(steps) / 100.0);
        local.line(&format!("geoadd g {x} {y} {n}"));
    }
    local
}

#[test]
fn a_search_misses_nothing_at_the_edges_of_the_map() {
    let (rng, mut local) = (&mut StdRng::seed_from_u64(0), Local::default());
    for n in 0..300 {
        local.line(&format!("geoadd g {} {} {n}", coordinate(rng, 180.0), coordinate(rng, TOP)));
    }
    let mut number = |line: String| local.line(&line).parse::<f64>().unwrap();
    let distances = Vec::from_iter((0..300).map(|centre| {
        Vec::from_iter((0..300).map(|other| number(format!("geodist g {centre} {other}"))))
    }));
    for (centre, distances) in distances.iter().enumerate() {
        // Each radius just reaches some member. `GEODIST` rounds to 0.0001.
        for radius in distances.iter().step_by(20).map(|distance| distance + 0.000_05) {
            let inside = (0..300).filter(|other| distances[*other] < radius);
            let mut search = |shape: String| {
                let found = local.line(&format!("geosearch g frommember {centre} {shape} m"));
                Vec::from_iter(found.split(' ').map(|member| member.parse::<usize>().unwrap()))
            };
            let mut found = search(format!("byradius {radius}"));
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter(inside), "{radius} m from {centre}");
            // A box is where two bands cross, and those have other covers.
            let side = 2.0 * radius;
            let mut both = search(format!("bybox inf {side}"));
            let tall = search(format!("bybox {side} inf"));
            both.retain(|member| tall.contains(member));
            assert_eq!(search(format!("bybox {side} {side}")), both, "{side} m at {centre}");
        }
    }
}

#[test]
fn a_search_reads_only_the_neighbourhood() {
    let mut local = grid();
    assert_eq!(local.line("geosearch g fromlonlat 1 1 byradius 1.2 km").split(' ').count(), 5);
    assert!(local.cost.rows < 200, "{:?}", local.cost);
    assert_eq!(local.line("geosearch g fromlonlat 1 1 byradius inf m count 1 any"), "0");
    assert!(local.cost.rows < 200, "{:?}", local.cost);
}

#[test]
fn a_search_with_a_count_holds_only_that_many() {
    static BUDGET: Budget = Budget::new(1 << 30);
    let mut local = grid();
    let mut run = |line: &str| {
        let args = Vec::from_iter(line.split(' '));
        Account::new(&BUDGET).track(128 << 10, || {
            let reply = local.try_call(&args, usize::MAX);
            abreast_budget::check().map(|()| reply.unwrap().texts())
        })
    };
    assert_eq!(run("georadius g 1 1 500 km count 1").unwrap(), ["20100"]);
    assert_eq!(run("georadius g 0 0 500 km count 1 desc").unwrap(), ["39999"]);
    assert_eq!(run("georadius g 1 1 500 km"), Err(OverBudget::Request));
}

#[test]
fn distances_are_stored_at_the_last_key_named() {
    let mut local = Local::default();
    local.line("geoadd g 13.361389 38.115556 Palermo 15.087269 37.502669 Catania");
    let request = "georadius g 15 37 200 km store a count 2 storedist store";
    assert_eq!(local.line(&format!("command getkeys {request}")), "g store");
    for request in [request, "geosearchstore store g fromlonlat 15 37 bybox 400 400 km storedist"] {
        assert_eq!(local.line(request), "2");
        assert_eq!(local.line("zrange store 56.4412 56.4413 byscore"), "Catania");
        assert_eq!(local.line("del a store"), "1");
    }
}

#[test]
fn any_score_is_a_point() {
    let mut local = Local::default();
    local.line("zadd g -inf a -1 b 0.5 c 1e19 d 1e300 e inf f");
    for member in ["a", "b", "c", "d", "e", "f"] {
        assert_eq!(local.line(&format!("geodist g {member} {member}")), "0.0000");
        assert_eq!(local.line(&format!("geohash g {member}")).len(), 11);
        let search = format!("georadiusbymember g {member} 1e308 mi withhash withcoord");
        assert!(!local.call(&Vec::from_iter(search.split(' '))).is_error());
    }
}
