//! Begins the log anew on a node that waits for a copy, when writes are waiting for that node.

use std::sync::Arc;

use abreast_log::{Mark, Position};
use abreast_replication::Input;

use crate::data_dir::WayBack;
use crate::runtime::shared::Shared;
use crate::space::room::Room;
use crate::transfer::receive;
use crate::{Error, clock};

/// On a leader with a member that waits for a copy: where a log could begin, and how much follows each place.
///
/// The first is the start of its own. Members that are away have logs that reach it, and so could go on
/// from the new one if the leader's disk were lost. The second is its checkpoint.
pub(crate) fn starts(shared: &Shared) -> Vec<(Mark, u64)> {
    let is_of_use = shared.inspect(|driver| {
        let mut members = driver.leadership.iter().flat_map(|_| driver.machine.status().members);
        members.any(|member| member.report.is_some_and(|it| it.rebuilding))
    });
    let log = &shared.tail.log;
    let starts = is_of_use.then(|| [log.history().start, shared.store().checkpointed()]);
    starts.into_iter().flatten().map(|start| (start, log.backlog_after(start.position))).collect()
}

/// The caller holds `swapping`.
pub(crate) fn begin_if_needed(shared: &Arc<Shared>) -> Result<(), Error> {
    let Some(start) = choose_start(shared) else { return Ok(()) };
    let Some(mut writer) = shared.disk.writer.try_lock() else { return Ok(()) };
    if !shared.drive(|driver| driver.machine.log_anew(clock::now(), start.into())) {
        return Ok(());
    }
    tracing::warn!(after = %start.position, "writes wait for this node: it begins a new log while its copy comes");
    let (folder, log) = (&shared.folder, &shared.tail.log);
    let checkpoint = shared.store().checkpointed().position;
    if shared.store().readable().position > Position::ZERO {
        let mut outline = log.outline(checkpoint);
        folder.way_back()?.iter().for_each(|earlier| outline.learn(&earlier.outline));
        folder.set_way_back(Some(&WayBack { outline, is_due: false }))?;
    }
    log.trim(checkpoint, checkpoint, 0)?;
    shared.tail.cut(Position::ZERO);
    match writer.end().position > checkpoint.max(log.history().start.position) {
        true => writer.begin_anew(start, || folder.keep_log())?,
        false => writer.reset(start)?,
    }
    shared.drive(|driver| {
        driver.end = writer.end();
        driver.machine.handle(clock::now(), Input::CutDone);
    });
    Ok(())
}

/// The earliest whose log leaves the copy its room, or else the latest.
fn choose_start(shared: &Shared) -> Option<Mark> {
    let room = *shared.room.lock();
    let has_sound_store =
        receive::is_sound(shared) && shared.store().checkpointed().position > Position::ZERO;
    shared.inspect(|driver| {
        let config = driver.machine.config();
        let leader =
            driver.peers.gossip(config.leader.filter(|_| driver.machine.should_log_anew())?);
        let (starts, copy_bytes) = (&leader.log_starts, leader.store_bytes?);
        // Only a store that is still in use may give way to a copy that has no room beside it.
        let own_bytes = driver.store.disk_bytes();
        let shrinks = room.could_shrink(own_bytes, copy_bytes) && own_bytes > copy_bytes;
        if room.lacks_for_copy(copy_bytes) > 0 && (has_sound_store || shrinks) {
            return None;
        }
        let earliest =
            starts.iter().find(|(_, bytes)| room.lacks_for_copy(copy_bytes + bytes) == 0);
        let (start, bytes) = *earliest.or(starts.last())?;
        (room.could_catch_up(bytes)
            && room.allowance() > Room::Wipes
            && config.has_written(start) == Some(true))
        .then_some(start)
    })
}
