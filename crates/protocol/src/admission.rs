//! What is refused when there is too much.

mod disk;
mod queues;
mod votes;

pub(crate) use self::queues::{Latecomers, Served};
pub(crate) use self::votes::has_room_for_attempt;
