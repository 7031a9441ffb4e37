//! Sending a peer large messages no faster than it reads them.
//!
//! A link drops its oldest packets when too much waits, votes and notices among them. So once a window's worth has
//! been sent, a probe follows, and no more goes until that is echoed. By then all before it has been read, or lost.

use tessera_model::NodeId;

use super::Context;
use crate::context::peers::Window;
use crate::format::message::Message;

impl Context {
    /// If it is not, the peer is probed again in case the echo was lost.
    pub fn is_window_open(&mut self, to: NodeId) -> bool {
        let is_open =
            self.node.links.get(to).is_none_or(|link| link.liveness.has_echoed(link.window.closed_in));
        if !is_open {
            self.suspect(to);
        }
        is_open
    }

    /// The window must be open.
    pub fn send_in_window(&mut self, to: NodeId, message: Message, bytes: usize) {
        self.send(to, message);
        let Some(link) = self.node.links.get_mut(to) else { return };
        link.window.bytes += bytes;
        if link.window.bytes >= self.limits.window_bytes() {
            link.window = Window { bytes: 0, closed_in: self.turn };
            self.probe(to);
        }
    }
}
