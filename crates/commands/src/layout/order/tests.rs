//! The tree against a plain ordered set, with its invariants checked as it grows and empties.

use std::collections::BTreeSet;
use std::ops::ControlFlow::Continue;

use abreast_view::{Direction, HashSecret, MapView};
use rand::prelude::*;

use super::*;
use crate::layout::details;
use crate::layout::field::node_field;
use crate::layout::hashed::Hashed;
use crate::limits::Sizes;

fn key() -> HashedKey<'static> {
    HashedKey::new(&HashSecret::PUBLIC, b"key")
}

/// Saves the order, and gives it back as the next command would find it.
fn reopened(order: Order, view: &mut MapView) -> Order {
    order.save(view, key());
    let (mut header, mut reopened) = (Vec::new(), Order::default());
    details::put(&mut header, &Hashed::default(), &order);
    details::take(&header, &mut Hashed::default(), &mut reopened);
    reopened.tail.count = order.tail.count;
    reopened
}

/// Checks a subtree, and adds the fields that it should have to `fields`.
fn audit(
    (tree, end): (&Subtree, &[u8]),
    model: &BTreeSet<Vec<u8>>,
    view: &mut MapView,
    fields: &mut BTreeSet<Vec<u8>>,
) {
    let members = model.range(tree.start.to_vec()..end.to_vec());
    assert_eq!(tree.count, members.clone().count());
    if tree.count == 0 || tree.height == 0 {
        return fields.extend(members.map(|member| order_field(tree.id, member).to_vec()));
    }
    assert!((0..2).all(|part| fields.insert(node_field(tree.id, part).to_vec())));
    let node = tree.node(view, key()).unwrap();
    let children: Vec<_> = (0..node.len()).map(|place| node.take(place)).collect();
    assert_eq!(children[0].start, tree.start);
    assert!(node.counts().eq(children.iter().map(|child| child.count)));
    assert!(children.windows(2).all(|pair| pair[0].count + pair[1].count > 0));
    for (place, child) in children.iter().enumerate() {
        audit((child, node.end_of(place, end)), model, view, fields);
    }
}

/// The seed says how many bytes all sort keys share, and so how long the tree's starts are.
fn numbered(seed: u64, number: u32) -> Vec<u8> {
    let (shared, more) =
        [(0, 0), (0, 7), (5, 4), (7, 0), (15, 2), (127, 0), (300, 1)][seed as usize % 7];
    [&vec![7; shared][..], &(number as u16).to_be_bytes(), &vec![0; more]].concat()
}

fn check_a_walk(
    (order, seed): (&Order, u64),
    model: &BTreeSet<Vec<u8>>,
    view: &mut MapView,
    rng: &mut StdRng,
) {
    let mut edges = [(); 2].map(|()| numbered(seed, rng.random_range(0..5000)));
    edges.sort();
    let mut expected: Vec<_> = model.range(edges[0].clone()..edges[1].clone()).cloned().collect();
    let direction = *[Direction::Forward, Direction::Backward].choose(rng).unwrap();
    if direction == Direction::Backward {
        expected.reverse();
    }
    let skips = [0, rng.random_range(0..=expected.len() + 1), usize::MAX];
    let (skip, mut seen) = (*skips.choose(rng).unwrap(), Vec::new());
    let visit = |sort_key: &[u8]| {
        seen.push(sort_key.to_vec());
        Continue(())
    };
    let mut walk = Walk { from: &edges[0], to: &edges[1], direction, skip, visit };
    order.walk(view, key(), &mut walk).unwrap();
    assert_eq!(walk.skip, skip.saturating_sub(expected.len()));
    assert_eq!(seen, expected[skip.min(expected.len())..]);
}

#[test]
fn it_matches_an_ordered_set_and_leaves_no_stray_objects() {
    let (mut tallest, mut with_recent) = (0, 0);
    for seed in 0..42 {
        Sizes { fan_out: [4, 13][seed as usize % 2], ..Sizes::TINY }.use_on_this_thread();
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut view, mut order, mut model) =
            (MapView::default(), Order::default(), BTreeSet::new());
        for round in 0..60 {
            // A third of the sets are upgraded on the way, and a third never.
            if round == [0, 20, 60][seed as usize % 3] {
                view.level = FormatLevel::RECENT_NODES;
            }
            // A run of neighbours, up or down, or a scattering, is added or removed.
            let (first, step) = (rng.random_range(0..5000), *[1, 4999, 37].choose(rng).unwrap());
            let (adds, mut doomed) = (rng.random_bool(0.4), Vec::new());
            for nth in 0..rng.random_range(1..if adds { 300 } else { 3000 }) {
                let sort_key = numbered(seed, (first + nth * step) % 5000);
                if adds && model.insert(sort_key.clone()) {
                    order.insert(&mut view, key(), &sort_key).unwrap();
                } else if !adds && model.remove(&sort_key) {
                    doomed.push(sort_key.clone());
                }
                if rng.random_bool(if seed % 5 < 2 { 1.0 } else { 0.05 }) {
                    order.remove(&mut view, key(), doomed.drain(..)).unwrap();
                }
                let reach = *[3, 5000].choose(rng).unwrap();
                let near = numbered(seed, (first + nth * step + rng.random_range(0..reach)) % 5000);
                let moves = model.contains(&sort_key) && doomed.is_empty() && rng.random_bool(0.3);
                if moves && model.insert(near.clone()) {
                    model.remove(&sort_key);
                    order.replace(&mut view, key(), (&sort_key, &near)).unwrap();
                }
                if rng.random_bool(0.2) {
                    order = reopened(order, &mut view);
                }
            }
            order.remove(&mut view, key(), doomed).unwrap();
            (0..4).for_each(|_| check_a_walk((&order, seed), &model, &mut view, rng));
            order = reopened(order, &mut view);
            let mut fields = BTreeSet::new();
            for (nth, part) in order.parts().into_iter().enumerate() {
                if nth == 1 && part.0.start.is_empty() {
                    continue;
                }
                audit(part, &model, &mut view, &mut fields);
            }
            assert!(view.objects.values().flat_map(|objects| objects.keys()).eq(&fields));
            tallest = tallest.max(order.root.height);
        }
        assert!(order.recent.start.is_empty() || view.level >= FormatLevel::RECENT_NODES);
        with_recent += usize::from(!order.recent.start.is_empty());
    }
    assert!(tallest >= 4 && with_recent >= 14, "{tallest} levels, {with_recent} recent nodes");
}
