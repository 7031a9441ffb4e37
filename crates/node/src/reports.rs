//! One report at a time, for all who want one.
//!
//! A report costs the core thread a walk through all its ranges, and anyone who reaches a health check can ask for
//! one. So callers wait in line here, where they cost that thread nothing, and share the next report. It is on
//! order whether or not its caller stays, so hanging up and asking again orders no second one.

use std::sync::Arc;
use std::time::Duration;

use tessera_protocol::Node;
use tessera_protocol::report::Report;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::inbox::Command;

/// The pause after a report is so many times what it took.
const PAUSE_FACTOR: u32 = 20;
/// A report may also have taken long because the whole process was held up.
const PAUSE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Reports(Mutex<State>);

#[derive(Default)]
struct State {
    last: Option<Made>,
    on_order: Option<oneshot::Receiver<Made>>,
}

struct Made {
    report: Arc<Report>,
    began: Instant,
    took: Duration,
}

impl Reports {
    /// A report that was begun after this call. `None` if the node is not running.
    pub async fn next<F: Future<Output = ()>>(
        &self,
        order: impl FnOnce(Command) -> F,
    ) -> Option<Arc<Report>> {
        let asked = Instant::now();
        let state = &mut *self.0.lock().await;
        state.collect().await;
        if let Some(Made { report, began, took }) = &state.last {
            let rested = *began + *took + PAUSE_MAX.min(*took * PAUSE_FACTOR);
            if *began > asked {
                return Some(report.clone());
            } else if Instant::now() < rested {
                sleep_until(rested).await;
            }
        }
        let (sender, coming) = oneshot::channel();
        let make = |node: &mut Node| {
            let began = Instant::now();
            _ = sender.send(Made { report: node.report().into(), began, took: began.elapsed() });
        };
        order(Command::Call(Box::new(make))).await;
        state.on_order = Some(coming);
        state.collect().await;
        state.last.as_ref().map(|made| made.report.clone())
    }
}

impl State {
    async fn collect(&mut self) {
        if let Some(coming) = &mut self.on_order {
            (self.last, self.on_order) = (coming.await.ok(), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_protocol::Limits;
    use tessera_protocol::flow::Capacity;
    use tokio::sync::watch;
    use tokio::time::timeout;

    use super::*;
    use crate::Handle;
    use crate::inbox::Inbox;

    #[tokio::test(start_paused = true)]
    async fn callers_who_stay_and_callers_who_hang_up_order_one_report_between_them() {
        let inbox = Arc::new(Inbox::new(&Limits::default()));
        let revoked = crate::RevokedNames::read(tempfile::tempdir().unwrap().path()).into();
        let node =
            Handle::new(inbox.clone(), watch::channel(None).1, revoked, Arc::default(), Arc::default());
        inbox.open();
        for _ in 0..100 {
            assert!(timeout(Duration::from_millis(1), node.report()).await.is_err());
        }
        let ask = |node: Handle| tokio::spawn(async move { node.report().await });
        let staying = Vec::from_iter((0..100).map(|_| ask(node.clone())));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(inbox.take(Capacity::ENDLESS).commands.len(), 1);

        inbox.close();
        for caller in staying {
            assert!(!caller.await.unwrap().serving);
        }
    }
}
