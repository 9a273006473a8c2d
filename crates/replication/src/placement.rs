//! Failure domains: which members may be lost together.
//!
//! Members that name one [`Zone`] share a domain. Any other member is a domain by itself. Every
//! committed record is on nodes of the sync set in two domains, so an election may miss one whole
//! domain and no more.
//!
//! A member names its zone when it starts, which says nothing about where earlier records were
//! saved. So elections go by [`Config::placement`]. Only the primary changes that, as it changes the
//! sync set: once everything that is committed is in two domains of the new placement too.
//!
//! Zones first come into force once a backup outside the primary's zone has confirmed all that was
//! committed a second ago. A recovered config may have an old placement, so its first election treats every
//! node as a domain by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Config, Name, NameError};

/// The name of a failure domain. It is spelled like a [`Name`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Zone(Name);

impl FromStr for Zone {
    type Err = NameError;

    fn from_str(zone: &str) -> Result<Self, NameError> {
        zone.parse().map(Self)
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The zones of the members that have one. It names several zones, or none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement(BTreeMap<Name, Zone>);

impl Placement {
    /// Whether each member is a domain by itself.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the two members are in different domains.
    pub fn are_apart(&self, one: Name, other: Name) -> bool {
        one != other && self.0.get(&one).is_none_or(|zone| self.0.get(&other) != Some(zone))
    }

    /// How many domains these members are in.
    pub fn domains(&self, members: impl IntoIterator<Item = Name>) -> usize {
        let domains = members.into_iter().map(|name| self.0.get(&name).ok_or(name));
        domains.collect::<BTreeSet<_>>().len()
    }
}

/// Why a cluster in which zones are named would not ride out the loss of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ZoneRisk {
    /// Only this one is named.
    #[error(
        "no member names a zone other than {0}, so the cluster cannot survive its loss: spread \
         the members over three zones"
    )]
    OnlyZone(Zone),
    /// Several are named, and the primary has yet to put them in force.
    #[error(
        "writes are not yet saved in two zones, so the cluster cannot survive the loss of one \
         until a backup outside the primary's zone has caught up"
    )]
    NotInForce,
    /// Without any one of these, the members that are in touch and caught up would all be in one domain.
    #[error(
        "the cluster cannot survive the loss of any of the zones {0:?}, since a write needs two: \
         start or add a member in another zone, and let it catch up"
    )]
    Needed(Vec<Zone>),
    /// These members name no zone, though others do.
    #[error(
        "{0:?} have no --zone, so the cluster cannot survive the loss of a zone that one of them \
         shares with another member"
    )]
    Unplaced(Vec<Name>),
}

impl Config {
    /// The zones that the members named at their last starts, if several are left without `leaving`.
    pub(crate) fn named_placement(&self, leaving: Option<Name>) -> Placement {
        let named = || self.voters().filter_map(|member| Some((member.name, member.zone?)));
        let left: BTreeSet<_> = named().filter(|it| Some(it.0) != leaving).map(|it| it.1).collect();
        if left.len() >= 2 { Placement(named().collect()) } else { Placement::default() }
    }

    /// The placement by which any leader must save each write in two domains.
    ///
    /// A cluster that has run without zones may go on so until a backup in a second zone has caught
    /// up. Otherwise adding that member would stop writes for as long as its copy takes.
    pub fn required_placement(&self) -> Placement {
        // One that was restored from an archive has a floor, but nobody has taken office in it.
        let has_served = !self.is_blank() && self.sync_set.len() > 1;
        match self.placement.is_empty() && has_served {
            true => Placement::default(),
            false => self.named_placement(None),
        }
    }

    /// Puts back what a writer that knows no zones has dropped since `known`, and says whether one has.
    /// That shows, since a process keeps its zone for life.
    ///
    /// An old placement would not be safe to elect by. So it is taken only if nothing else can have
    /// happened since, or if `is_primarys`: only a primary changes it.
    pub(crate) fn restore_zones(&mut self, known: &Self, is_primarys: bool) -> bool {
        let mut were_dropped = false;
        for member in self.members.iter_mut().filter(|member| member.zone.is_none()) {
            let before = known.member(member.name).filter(|it| it.start_id == member.start_id);
            member.zone = before.and_then(|before| before.zone);
            were_dropped |= member.zone.is_some();
        }
        let is_current =
            self.floor == known.floor && (is_primarys || self.version == known.version + 1);
        if were_dropped && is_current && self.placement.is_empty() {
            self.placement = known.placement.clone();
        }
        were_dropped
    }

    /// What stands in the way of surviving a zone, while only the `usable` members can save writes.
    pub(crate) fn zone_risk(&self, usable: &[Name]) -> Option<ZoneRisk> {
        let zones: BTreeSet<_> = self.voters().filter_map(|member| member.zone).collect();
        if zones.len() < 2 {
            return zones.first().copied().map(ZoneRisk::OnlyZone);
        }
        let named = self.named_placement(None);
        let is_needed = |zone: &Zone| {
            named.domains(usable.iter().copied().filter(|it| named.0.get(it) != Some(zone))) < 2
        };
        let needed: Vec<_> = zones.into_iter().filter(is_needed).collect();
        let unplaced = self.started_members().filter(|it| it.zone.is_none() && !it.is_reader);
        let unplaced: Vec<_> = unplaced.map(|member| member.name).collect();
        if !needed.is_empty() {
            Some(ZoneRisk::Needed(needed))
        } else if self.placement != named {
            Some(ZoneRisk::NotInForce)
        } else {
            (!unplaced.is_empty()).then_some(ZoneRisk::Unplaced(unplaced))
        }
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::{Epoch, Position};

    use super::*;
    use crate::{LogId, Member};

    #[test]
    fn only_a_cluster_that_has_served_without_zones_may_go_on_without_them() {
        let member = |name: &str| Member {
            zone: name.parse().ok(),
            ..Member::new(name.parse().unwrap(), String::new())
        };
        let mut config = Config::new(1, vec![member("a"), member("b")]);
        assert!(!config.required_placement().is_empty(), "new");
        config.floor = LogId { epoch: Epoch(3), position: Position(7) };
        assert!(!config.required_placement().is_empty(), "restored from an archive");
        config.sync_set.insert(config.members[1].name);
        assert!(config.required_placement().is_empty());
    }
}
