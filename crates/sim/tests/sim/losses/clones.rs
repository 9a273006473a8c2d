//! Which folders a recovered value takes for the cluster's own.

use super::*;

#[test]
fn the_folder_of_a_clone_does_not_vouch_for_itself_though_its_copy_is_the_newest() {
    for fault in [Recover(0), RestoreSnapshot] {
        story(2, Some(Mutation::VouchForOwnCopy), |world| {
            each(world, 0..2, Kill);
            [CopyDisk(0), CopyValue].into_iter().for_each(|it| world.inject(it));
            // From here on the two machines are the clone.
            each(world, 0..2, Start);
            world.run_until_whole()?;
            switch_over(world, 1 - world.primary().unwrap())?;
            world.inject(Kill(1));
            world.inject(LoseDisk(0, Loss::Old));
            world.inject(fault.clone());
            world.inject(LoseDisk(0, Loss::Empty));
            each(world, 0..2, Start);
            world.run_for(ms(6000))?;
            require(world.primary().is_none(), "the clone's data is served")?;
            // The checker takes the clone's writes for the cluster's, so it would not object.
            let confirmed = confirm_in_vain(world, 0);
            require(world.primary().is_none(), "the clone's data is served once confirmed")?;
            confirmed?;
            world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
            assert_eq!(outcome(world)?, Err(CommandError::Unchecked(name_of(1))));
            Ok(())
        });
    }
}

fn go_on_without_a_name(world: &mut World) -> Outcome {
    world.inject(Command(2, Command::AcceptLoss { after: shown(world, 2) }));
    assert_eq!(outcome(world)?, Ok(()));
    world.run_until_whole().map(drop)
}

#[test]
fn the_history_that_an_operator_has_chosen_needs_no_name_though_the_other_has_more_epochs() {
    for (successors, elections) in [(&[][..], 1), (&[2], 1), (&[2], 3), (&[2, 3, 2], 1)] {
        story(4, None, |world| {
            fork(world, successors, elections)?;
            [0, 1, 3].into_iter().for_each(|machine| world.inject(LoseDisk(machine, Loss::Empty)));
            world.inject(ForceRecovery(2));
            each(world, 0..4, Start);
            world.run_for(ms(3000))?;
            world.unforgive();
            go_on_without_a_name(world)
        });
    }
}

#[test]
fn nor_does_a_chosen_folder_whose_log_is_behind_its_copy_of_the_value() {
    story(3, None, |world| {
        world.inject(HoldStreams(2, ms(4000)));
        world.inject(Kill(0));
        world.inject(Start(0));
        world.run_for(ms(3500))?;
        world.inject(Kill(2));
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
        world.inject(Recover(2));
        each(world, 0..3, Start);
        world.run_for(ms(3000))?;
        let kept = world.status(2).unwrap().outlook.kept;
        assert!(kept.epoch < world.config().recovery.unwrap().floor.epoch);
        world.forgive_after(kept.position);
        go_on_without_a_name(world)
    });
}
