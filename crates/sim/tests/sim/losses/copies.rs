//! Folders that come back as file copies.

use super::*;

fn come_back_as_copies(world: &mut World, machines: Range<usize>) {
    each(world, machines.clone(), |machine| LoseDisk(machine, Loss::Copied));
    each(world, machines, Start);
}

fn has_stopped_for_two_lost_disks(world: &World) -> bool {
    matches!(trouble(world, 0), Trouble::DisksLost { lost, .. } if lost.len() == 2)
}

#[test]
fn two_old_copies_stop_the_cluster_though_nothing_else_knew_of_their_writes() {
    story(2, Some(Mutation::BelieveCopy), |world| {
        world.inject(CopyValue);
        each(world, 0..2, CopyDisk);
        world.run_for(ms(2000))?;
        come_back_as_copies(world, 0..2);
        world.inject(RestoreValue);
        // A further restart does not make them forget.
        for _ in 0..2 {
            world.run_for(ms(4000))?;
            assert!(has_stopped_for_two_lost_disks(world));
            each(world, 0..2, PowerCut);
            each(world, 0..2, Start);
        }
        world.run_for(ms(2000))?;
        accept_loss(world, 0)?;
        world.run_until_whole()?;
        // Catching up does.
        each(world, 0..2, PowerCut);
        each(world, 0..2, Start);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn one_old_copy_needs_no_operator_after_a_power_cut() {
    story(3, None, |world| {
        world.inject(CopyDisk(0));
        black_out_with_laggards(world, 2..3)?;
        come_back_as_copies(world, 0..1);
        each(world, 1..3, Start);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_cluster_that_was_stopped_in_order_starts_from_copies() {
    story(3, None, |world| {
        each(world, 0..3, Stop);
        each(world, 0..3, CopyDisk);
        come_back_as_copies(world, 0..3);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn such_a_copy_is_old_once_its_node_has_run_again() {
    story(2, Some(Mutation::BelieveStoppedCopy), |world| {
        // The backup restarts within the epoch, so the floor does not show its copy to be old.
        world.idle = true;
        world.run_for(ms(200))?;
        world.inject(Stop(1));
        world.inject(CopyDisk(1));
        world.inject(Start(1));
        world.run_for(ms(1000))?;
        // Nor does the watermark, which goes back to here.
        world.inject(CopyValue);
        world.idle = false;
        world.run_until_whole()?;
        world.run_for(ms(1000))?;
        world.inject(LoseDisk(0, Loss::Empty));
        come_back_as_copies(world, 1..2);
        world.inject(RestoreValue);
        world.inject(Start(0));
        world.run_for(ms(4000))?;
        assert!(has_stopped_for_two_lost_disks(world));
        Ok(())
    });
}
