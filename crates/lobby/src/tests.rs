use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::sync::mpsc;

use tokio::io::AsyncReadExt;
use tokio::sync::oneshot::error::TryRecvError;

use super::*;
use crate::hall::Stage;

const LIMITS: Limits = Limits {
    places: 200,
    bytes: 64 << 20,
    bytes_each: 8 << 10,
    patience: Duration::from_secs(600),
    threads: 1,
    farewell: b"full",
    badge: Some(BADGE),
};

const BADGE: [u8; 16] = *b"one of your own!";
const HOME: u32 = 1;

/// A hall whose clock moves 100 µs with each caller, and whose guests go when they are told to.
struct Scene {
    hall: Hall,
    now: Duration,
    guests: Vec<(u64, oneshot::Receiver<()>)>,
}

impl Scene {
    fn new(limits: Limits) -> Self {
        Self { hall: Hall::new(limits), now: Duration::ZERO, guests: Vec::new() }
    }

    fn call(&mut self, address: u32, stage: Stage, read: usize) -> u64 {
        self.now += Duration::from_micros(100);
        let guest =
            self.hall.enter(Ipv4Addr::from(address).into(), Stage::Silent, self.now).unwrap();
        let id = guest.0;
        self.guests.push(guest);
        self.hall.note(id, stage, (read, 0), self.now);
        if self.hall.leaving() > 0 {
            let is_told = |(_, told): &mut (_, oneshot::Receiver<()>)| {
                told.try_recv() != Err(TryRecvError::Empty)
            };
            self.guests.extract_if(.., is_told).for_each(|(id, _)| self.hall.leave(id));
        }
        id
    }

    fn make_known(&mut self, address: u32) {
        let id = self.call(address, Stage::Answered, 100);
        assert!(self.hall.admit(id));
        self.guests.pop();
        self.hall.leave(id);
    }

    fn holds(&self, ids: &[u64]) -> bool {
        ids.iter().all(|id| self.guests.iter().any(|guest| guest.0 == *id))
    }
}

#[test]
fn a_flood_displaces_only_itself_if_anything_sets_it_apart() {
    let [home, one, three, many]: [fn(u32) -> u32; 4] = [|_| HOME, |_| 2, |n| 2 + n % 3, |n| 2 + n];
    for (case, (addresses, flood, honest, is_known)) in [
        (home, Stage::Silent, Stage::Answered, true),
        (home, Stage::Speaking, Stage::Answered, true),
        (home, Stage::Answered, Stage::Silent, true),
        (home, Stage::Answered, Stage::Vouched, true),
        (one, Stage::Answered, Stage::Answered, false),
        (three, Stage::Answered, Stage::Answered, false),
        (many, Stage::Silent, Stage::Answered, false),
        (many, Stage::Answered, Stage::Answered, true),
    ]
    .into_iter()
    .enumerate()
    {
        let mut scene = Scene::new(LIMITS);
        if is_known {
            scene.make_known(HOME);
        }
        let slow = [(); 8].map(|()| scene.call(HOME, honest, 0));
        // Two seconds of it.
        for n in 0..20_000 {
            scene.call(addresses(n), flood, 0);
            assert!(scene.guests.len() <= LIMITS.places);
        }
        assert!(scene.holds(&slow), "case {case}");
    }
}

#[test]
fn a_caller_like_the_flood_stays_until_all_before_it_have_gone() {
    for addresses in [|_| HOME, |n| 2 + n] as [fn(u32) -> u32; 2] {
        let mut scene = Scene::new(LIMITS);
        (0..1000).for_each(|n| _ = scene.call(addresses(n), Stage::Answered, 0));
        let calls = [(); 4].map(|()| scene.call(HOME, Stage::Answered, 0));
        (1000..1196).for_each(|n| _ = scene.call(addresses(n), Stage::Answered, 0));
        assert!(scene.holds(&calls));
    }
}

#[test]
fn a_burst_from_one_address_displaces_those_that_have_loitered() {
    let mut scene = Scene::new(Limits { places: 4000, ..LIMITS });
    (0..4000).for_each(|n| _ = scene.call(2 + n, Stage::Silent, 0));
    scene.now += Duration::from_secs(5);
    let burst: Vec<_> = (0..3000).map(|_| scene.call(HOME, Stage::Answered, 600)).collect();
    assert!(scene.holds(&burst));
}

#[test]
fn those_who_send_much_are_held_to_the_memory_and_leave_a_burst_alone() {
    let mut scene = Scene::new(Limits { places: 50_000, ..LIMITS });
    let burst: Vec<_> = (0..2000).map(|_| scene.call(HOME, Stage::Answered, 2000)).collect();
    (0..10_000).for_each(|_| _ = scene.call(HOME, Stage::Speaking, 64_000));
    assert!(scene.holds(&burst));
    assert!((scene.guests.len() - burst.len()) * 64_000 < LIMITS.bytes);
}

#[test]
fn a_newcomer_is_refused_only_if_the_admitted_have_every_place() {
    let (mut hall, now) = (Hall::new(Limits { places: 2, ..LIMITS }), Duration::ZERO);
    let address: IpAddr = Ipv4Addr::LOCALHOST.into();
    let [first, second, third] =
        [(); 3].map(|()| hall.enter(address, Stage::Silent, now).unwrap().0);
    assert_eq!([first, second, third].map(|id| hall.admit(id)), [false, true, true]);
    hall.leave(first);
    assert!(hall.enter(address, Stage::Silent, now).is_none());
    hall.leave(second);
    assert!(hall.enter(address, Stage::Silent, now).is_some());
}

/// Calls `lobby` as if from `address`.
fn call(lobby: &Lobby, address: u32) -> (TcpStream, Arrival<'_>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let from = (Ipv4Addr::from(address), 1).into();
    (socket, lobby.receive(listener.accept().unwrap().0, from).unwrap())
}

/// These call and speak while the lobby's one thread is held up. Says how many are served before the
/// one at `place`.
fn served_before(place: usize, callers: &[(u32, &[u8])]) -> usize {
    let lobby = Lobby::new("test", LIMITS, None).unwrap();
    let (go, held) = mpsc::channel::<()>();
    lobby.runtime.as_ref().unwrap().spawn(async move { held.recv() });
    let (served, order) = mpsc::channel();
    let speak = |(number, &(address, words)): (usize, &(u32, &[u8]))| {
        let ((mut socket, arrival), served) = (call(&lobby, address), served.clone());
        socket.write_all(words).unwrap();
        arrival.greet(move |_| async move {
            // As a handshake does.
            std::thread::sleep(Duration::from_millis(1));
            served.send(number).map_err(io::Error::other)
        });
        socket
    };
    let _sockets: Vec<_> = callers.iter().enumerate().map(speak).collect();
    drop(go);
    order.iter().position(|number| number == place).unwrap()
}

#[test]
fn a_guest_does_not_wait_for_all_the_work_of_a_flood() {
    let flood = [(2, &b"hello"[..]); 90];
    let badged = [b"hello, I am ", &BADGE[..]].concat();
    for honest in [(HOME, &b"hello"[..]), (2, &badged)] {
        let before = served_before(90, &[&flood[..], &[honest], &flood].concat());
        assert!(before < 30, "{before}");
    }
    assert!(served_before(179, &flood.repeat(2)) < 30, "with nothing else to go by, the newest");
}

#[test]
fn a_guest_that_is_displaced_is_told_and_one_that_never_stops_is_cut_short() {
    let lobby = Lobby::new("test", Limits { places: 1, ..LIMITS }, None).unwrap();
    let (tell, told) = mpsc::channel();
    let listen = move |mut guest: Guest| async move {
        let mut heard = Vec::new();
        let outcome = guest.read_to_end(&mut heard).await;
        tell.send((outcome.is_err(), heard.len())).map_err(io::Error::other)
    };
    let [mut first, mut second] = [listen.clone(), listen].map(|listen| {
        let (socket, arrival) = call(&lobby, HOME);
        arrival.greet(listen);
        socket
    });
    let mut said = String::new();
    first.read_to_string(&mut said).unwrap();
    assert_eq!(said, "full");
    while second.write_all(&[0; 4096]).is_ok() {}
    assert!(matches!(told.recv().unwrap(), (true, ..=1_000_000)));
}
