//! A folder of an earlier format takes the cluster's level, whatever crashes or is damaged meanwhile.

use std::path::Path;

use abreast_log::Point;
use abreast_replication::{FormatLevel, Seen};
use abreast_vfs::sim::{SimDisk, crash_during_recovery};

use super::{DIR, Member, Started, batch, mark};

/// A stopped node whose label has format 7, and whose log ends at 3.
fn old_folder() -> (Member, SimDisk) {
    let (mut member, disk) = (Member::first(), SimDisk::new(0));
    let level = std::mem::replace(&mut member.config.level, FormatLevel(7));
    let Started { folder, mut writer, .. } = member.start(&disk.vfs()).unwrap();
    (1..=3).for_each(|position| writer.append(&[batch(position, Point::Plain)]).unwrap());
    folder.set_seen(&disk.vfs(), member.config.cluster, Seen::default()).unwrap();
    member.config.level = level;
    (member, disk)
}

fn assert_migrates(member: &Member, disk: &SimDisk) {
    crash_during_recovery(disk, &(), |vfs, ()| {
        let node = member.start(vfs)?;
        assert_eq!((node.writer.end(), node.proven), (mark(3), true));
        assert!(!node.folder.has_loss()?);
        let label = vfs.read(&Path::new(DIR).join("node.json"))?;
        let label: serde_json::Value = serde_json::from_slice(&label)?;
        assert_eq!(label["format"], member.config.level.0);
        Ok(())
    });
}

#[test]
fn an_old_label_is_raised_through_any_crash() {
    let (member, disk) = old_folder();
    assert_migrates(&member, &disk);
}

#[test]
fn an_old_label_that_is_destroyed_costs_no_data() {
    let (member, disk) = old_folder();
    disk.vfs().write_atomically(&Path::new(DIR).join("node.json"), b"\0\0\0\0").unwrap();
    assert_migrates(&member, &disk);
}
