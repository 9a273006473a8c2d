//! Points on the earth, their scores, and the scores that an area covers.
//!
//! As in Redis, each axis is cut into 2^26 cells, and a score interleaves the bits of a point's two
//! cell numbers. So an aligned square of cells is one range of scores.

use std::f64::consts::{FRAC_PI_2, PI};
use std::ops::{Range, RangeInclusive};

/// The radius that Redis takes, in metres.
const EARTH_RADIUS: f64 = 6_372_797.560_856;
const RADIANS_PER_DEGREE: f64 = PI / 180.0;

const AXIS_BITS: u32 = 26;
const CELLS: f64 = (1 << AXIS_BITS) as f64;

/// An area is covered by the smallest squares of which this many are enough.
const MOST_SQUARES: usize = 9;
/// An area's bounds are widened by this many degrees, which is far more than any rounding error.
const MARGIN: f64 = 1e-5;

/// The degrees from minus this to plus this.
#[derive(Clone, Copy)]
struct Axis(f64);

const LONGITUDE: Axis = Axis(180.0);
/// The limit of the Web Mercator projection.
const LATITUDE: Axis = Axis(85.051_128_78);
/// The latitudes of a standard geohash.
const POLE_TO_POLE: Axis = Axis(90.0);

impl Axis {
    /// The upper limit itself has a cell of its own, numbered 2^26.
    fn cell(self, degrees: f64) -> u32 {
        ((degrees.clamp(-self.0, self.0) + self.0) / (2.0 * self.0) * CELLS) as u32
    }

    fn middle(self, cell: u32) -> f64 {
        let edge = |cell: u32| -self.0 + f64::from(cell) / CELLS * (2.0 * self.0);
        ((edge(cell) + edge(cell.wrapping_add(1))) / 2.0).clamp(-self.0, self.0)
    }

    fn cells(self, from: f64, to: f64) -> RangeInclusive<u32> {
        self.cell(from)..=self.cell(to)
    }
}

fn interleave(column: u32, row: u32) -> u64 {
    let spread = |cell| (0..32).map(|bit| (u64::from(cell) >> bit & 1) << (2 * bit)).sum::<u64>();
    spread(column) << 1 | spread(row)
}

fn even_bits(bits: u64) -> u32 {
    (0..32).map(|bit| (bits >> (2 * bit) & 1) << bit).sum::<u64>() as u32
}

/// A place, in degrees.
#[derive(Clone, Copy, Default)]
pub(super) struct Point {
    pub(super) longitude: f64,
    pub(super) latitude: f64,
}

impl Point {
    pub(super) fn is_valid(self) -> bool {
        self.longitude.abs() <= LONGITUDE.0 && self.latitude.abs() <= LATITUDE.0
    }

    pub(super) fn score(self) -> f64 {
        interleave(LONGITUDE.cell(self.longitude), LATITUDE.cell(self.latitude)) as f64
    }

    /// The middle of a score's cell. Any score gives a valid point, even one that `ZADD` set.
    pub(super) fn of_score(score: f64) -> Self {
        // What Redis's cast gives on x86-64: a negative score wraps, and one past 64 bits is zero.
        let bits = if score < 0.0 {
            score as i64 as u64
        } else {
            u64::try_from(score as u128).unwrap_or(0)
        };
        Self {
            longitude: LONGITUDE.middle(even_bits(bits >> 1)),
            latitude: LATITUDE.middle(even_bits(bits)),
        }
    }

    /// Its standard geohash. There are bits for only ten letters, and Redis adds a zero.
    pub(super) fn geohash(self) -> [u8; 11] {
        let bits = interleave(LONGITUDE.cell(self.longitude), POLE_TO_POLE.cell(self.latitude));
        std::array::from_fn(|place| {
            let digit = if place < 10 { bits >> (47 - 5 * place) & 31 } else { 0 };
            b"0123456789bcdefghjkmnpqrstuvwxyz"[digit as usize]
        })
    }

    /// The great-circle distance in metres, by the haversine formula.
    pub(super) fn distance(self, other: Self) -> f64 {
        let [from, to] = [self, other].map(|point| point.latitude * RADIANS_PER_DEGREE);
        let turn = other.longitude * RADIANS_PER_DEGREE - self.longitude * RADIANS_PER_DEGREE;
        let (north, east) = (((to - from) / 2.0).sin(), (turn / 2.0).sin());
        let haversine = north * north + from.cos() * to.cos() * east * east;
        2.0 * EARTH_RADIUS * haversine.sqrt().min(1.0).asin()
    }
}

/// The shape of an area. Its sizes are in metres, and may be infinite but not negative.
#[derive(Clone, Copy)]
pub(super) enum Shape {
    Circle { radius: f64 },
    Box { width: f64, height: f64 },
}

impl Shape {
    /// How far `point` is from `centre`, if it is in this shape around that centre.
    pub(super) fn distance_within(self, centre: Point, point: Point) -> Option<f64> {
        match self {
            Self::Circle { radius } => Some(centre.distance(point)).filter(|it| *it <= radius),
            Self::Box { width, height } => {
                let corner = Point { longitude: centre.longitude, ..point };
                let is_inside = centre.distance(corner) <= height / 2.0
                    && corner.distance(point) <= width / 2.0;
                is_inside.then(|| centre.distance(point))
            }
        }
    }

    /// Ranges of scores, in order and apart, that hold every point of this shape around `centre`.
    pub(super) fn cover(self, centre: Point) -> Vec<Range<u64>> {
        let (columns, rows) = self.cells(centre);
        let coarser = |cells: &RangeInclusive<u32>, by| cells.start() >> by..=cells.end() >> by;
        let squares = |by: u32| {
            let rows = coarser(&rows, by);
            (columns.iter().flat_map(move |columns| coarser(columns, by)))
                .flat_map(move |column| rows.clone().map(move |row| interleave(column, row)))
        };
        let count = |by| {
            let width: usize = columns.iter().map(|columns| coarser(columns, by).count()).sum();
            width * coarser(&rows, by).count()
        };
        // Scores above 2^53 are even, so the bounds of a single cell might not be doubles.
        let by = (1..AXIS_BITS).find(|by| count(*by) <= MOST_SQUARES).unwrap_or(AXIS_BITS);
        let mut ranges = Vec::from_iter(squares(by).map(|it| it << (2 * by)..(it + 1) << (2 * by)));
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = next.end;
            }
            touches
        });
        ranges
    }

    /// The columns and rows of cells that it may touch. The 180th meridian cuts the columns in two.
    fn cells(self, centre: Point) -> (Vec<RangeInclusive<u32>>, RangeInclusive<u32>) {
        let (across, along) = match self {
            Self::Circle { radius } => (radius, radius),
            Self::Box { width, height } => (width / 2.0, height / 2.0),
        };
        let rise = (along / EARTH_RADIUS).to_degrees() + MARGIN;
        // A distance spans the most longitude at the latitude that is nearest to a pole.
        let narrowest = (centre.latitude.abs() + rise).min(LATITUDE.0).to_radians().cos();
        let sine = (across / EARTH_RADIUS / 2.0).min(FRAC_PI_2).sin() / narrowest;
        let reach = 2.0 * sine.min(1.0).asin().to_degrees() + MARGIN;
        let (west, east) = (centre.longitude - reach, centre.longitude + reach);
        let columns = [-360.0, 0.0, 360.0]
            .into_iter()
            .filter(|turn| west + turn <= LONGITUDE.0 && east + turn >= -LONGITUDE.0)
            .map(|turn| LONGITUDE.cells(west + turn, east + turn));
        (columns.collect(), LATITUDE.cells(centre.latitude - rise, centre.latitude + rise))
    }
}
