//! An operator consents to the loss that was shown, and to nothing worse, even if its position is 0.

use abreast_replication::Offer;

use super::*;

fn offer_of_anything(world: &World, machine: usize) -> Offer {
    assert_eq!(shown(world, machine), Position::ZERO);
    Offer { after: Position::ZERO, outlook: Some(world.status(machine).unwrap().outlook) }
}

fn accept(world: &mut World, machine: usize, offer: Offer) {
    world.inject(Command(machine, Command::AcceptOffer { offer, unchecked: None }));
}

fn require_refusal(world: &mut World) -> Outcome {
    require(outcome(world)? == Err(CommandError::WorseOutlook), "more was given up than was shown")
}

#[test]
fn the_log_that_was_shown_must_still_be_there() {
    for is_recovered in [false, true] {
        story(4, Some(Mutation::IgnoreOutlook), |world| {
            each(world, 2..4, Kill);
            world.run_for(ms(3000))?;
            world.inject(PowerCut(1));
            world.inject(LoseDisk(0, Loss::Empty));
            if is_recovered {
                world.inject(Recover(1));
            }
            each(world, 0..3, Start);
            world.run_for(ms(6000))?;
            let offer = offer_of_anything(world, 2);
            world.inject(Kill(1));
            world.run_for(ms(2000))?;
            accept(world, 2, offer);
            require_refusal(world)?;

            world.inject(Start(1));
            world.run_for(ms(2000))?;
            accept(world, 2, offer);
            assert_eq!(outcome(world)?, Ok(()));
            world.inject(Start(3));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_member_that_turns_up_and_objects_calls_it_off() {
    story(4, Some(Mutation::IgnoreOutlook), |world| {
        restore_old_value(world, false)?;
        world.inject(BelieveValue(false));
        each(world, 0..2, Start);
        world.run_for(ms(6000))?;
        let offer = offer_of_anything(world, 1);
        world.inject(Start(2));
        world.run_for(ms(2000))?;
        accept(world, 1, offer);
        require_refusal(world)?;
        remake_value_and_recover(world)
    });
}

#[test]
fn a_log_of_another_history_is_no_better_for_its_higher_epoch() {
    for is_holder_gone in [false, true] {
        story(4, Some(Mutation::IgnoreOutlook), |world| {
            fork(world, &[], 2)?;
            each(world, 0..2, PowerCut);
            world.inject(Recover(1));
            each(world, 2..4, Start);
            world.run_for(ms(6000))?;
            let offer = offer_of_anything(world, 2);
            if is_holder_gone {
                each(world, 2..4, Kill);
                world.inject(Start(0));
            }
            world.inject(Start(1));
            world.run_for(ms(2000))?;
            accept(world, 1, offer);
            require_refusal(world)
        });
    }
}

#[test]
fn nor_for_going_further_in_an_epoch_of_the_same_number() {
    story(4, Some(Mutation::KeepByNumbers), |world| {
        fork(world, &[2], 1)?;
        world.run_for(ms(5000))?;
        each(world, 0..2, PowerCut);
        world.inject(Recover(1));
        each(world, 2..4, Start);
        world.run_for(ms(6000))?;
        let offer = offer_of_anything(world, 2);
        each(world, 2..4, Kill);
        each(world, 0..2, Start);
        world.run_for(ms(2000))?;
        let [shown, found] = [offer.outlook.unwrap().kept, world.status(1).unwrap().outlook.kept];
        assert!(found.epoch == shown.epoch && found > shown);
        accept(world, 1, offer);
        require_refusal(world)
    });
}

#[test]
fn nor_does_it_win_once_the_loss_is_on_record() {
    story(4, Some(Mutation::IgnoreOutlook), |world| {
        fork(world, &[], 2)?;
        each(world, 0..2, PowerCut);
        world.inject(Recover(1));
        each(world, 2..4, Start);
        world.run_for(ms(6000))?;
        // The leader that is forced dies before it hears of that.
        world.inject(DelaySwaps(Some(ms(500))));
        accept(world, 2, offer_of_anything(world, 2));
        world.run_until(|world| world.config().accepted_loss.is_some())?;
        world.inject(DelaySwaps(None));
        world.inject(Kill(2));
        each(world, 0..4, Start);
        world.run_for(ms(5000))?;
        require(world.primary().is_none(), "the history that was to be kept is given up")?;
        assert!(matches!(trouble(world, 0), Trouble::Forked { .. }));
        world.outcome = None;
        world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn nor_does_one_that_then_goes_further_in_an_epoch_of_the_same_number() {
    let tell = |world: &mut World| {
        fork(world, &[2], 1)?;
        world.run_for(ms(5000))?;
        each(world, 0..2, PowerCut);
        world.inject(Recover(1));
        each(world, 2..4, Start);
        world.run_for(ms(6000))?;
        world.inject(DelaySwaps(Some(ms(500))));
        let offer = offer_of_anything(world, 2);
        accept(world, 2, offer);
        let Err(CommandError::Unchecked(holder)) = outcome(world)? else {
            panic!("it is vouched for")
        };
        world.inject(Command(2, Command::AcceptOffer { offer, unchecked: Some(holder) }));
        world.run_until(|world| world.config().accepted_loss.is_some())?;
        world.inject(DelaySwaps(None));
        // No log ends exactly where the one on record did.
        each(world, 2..4, |machine| LoseDisk(machine, Loss::Last(1)));
        each(world, 0..4, Start);
        world.run_for(ms(2000))?;
        let is_forked =
            world.status(0).unwrap().troubles.iter().any(|it| matches!(it, Trouble::Forked { .. }));
        require(is_forked, "the history that was to be kept can be given up without a word")
    };
    story(4, None, tell);
    assert!((0..20).any(|seed| run(seed, 4, Some(Mutation::KeepByNumbers), tell).is_err()));
}
