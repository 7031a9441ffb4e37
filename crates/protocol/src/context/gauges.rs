//! What a node measures of its own delays.
//!
//! `lag` is how late a node is. Its packets say so, and gates, retries and probes go by it. `round` is how long votes usually
//! take, and an attempt is late only compared with that. `transit` is how long packets wait in the network.

mod lag;
mod round;
mod transit;

pub(crate) use self::lag::{Lag, LagGauge, moving_mean};
pub(crate) use self::round::RoundGauge;
pub(crate) use self::transit::{Quickest, TransitGauge};
