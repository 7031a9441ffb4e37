//! What a peer's wall clock has shown since a known moment.

use tessera_model::Timestamp;

#[derive(Default)]
pub(crate) struct WallClock {
    /// On the packet that was read last, which may have been on its way for any time.
    last: Timestamp,
    /// The latest turn whose probe was echoed, and the time on the packet with that echo.
    echoed: (u64, Timestamp),
}

impl WallClock {
    pub fn on_packet(&mut self, wall: Timestamp) {
        self.last = wall;
    }

    /// Returns the time on the packet with the echo.
    pub fn on_echo(&mut self, turn: u64) -> Timestamp {
        self.echoed = self.echoed.max((turn, self.last));
        self.last
    }

    /// A time that it showed after this node's `turn`.
    pub fn read_since(&self, turn: u64) -> Option<Timestamp> {
        let (echoed, wall) = self.echoed;
        (echoed >= turn).then_some(wall)
    }
}
