//! The ways of reading rows. Each looks through the layers from the top down.

mod cells;
mod load;
mod pinned;
mod scan;
mod size;
mod walk;

pub use self::load::{load, load_first};
pub use self::pinned::pinned_page;
pub use self::scan::Scans;
pub use self::size::{measure, survey};
pub use self::walk::Walk;
pub use cells::cells;
