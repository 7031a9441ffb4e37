//! The task around the [`Dispatcher`]. Each turn takes all input that is ready, then writes one
//! batch to each node, so batches grow with the load and an idle client adds no delay.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};

use crate::cluster::{Cluster, Hints};
use crate::dispatch::{Dispatcher, Request, TICK};
use crate::wire::{Event, LinkId, Wire};
use crate::{ClusterId, Counters, Routing, Tls};

const REQUESTS_PER_TURN_MAX: usize = 4096;
const EVENTS_QUEUED_MAX: usize = 256;

struct Driver {
    dispatcher: Dispatcher,
    cluster: ClusterId,
    tls: Option<Tls>,
    wires: HashMap<LinkId, Wire>,
    events: mpsc::Sender<(LinkId, Event)>,
    hints: Hints,
    counters: Arc<Mutex<Counters>>,
}

/// The task ends when the last sender of `requests` is dropped.
pub(crate) fn spawn(
    cluster: &Arc<Cluster>,
    requests: mpsc::Receiver<Request>,
    hints: Hints,
) -> Arc<Mutex<Counters>> {
    let (events, event_queue) = mpsc::channel(EVENTS_QUEUED_MAX);
    let counters = Arc::<Mutex<Counters>>::default();
    let routing = cluster.routing.subscribe();
    let dispatcher = Dispatcher::new(&cluster.seeds, cluster.routing(), &cluster.options, Instant::now());
    let tls = cluster.options.tls.clone();
    let driver = Driver {
        dispatcher,
        cluster: cluster.routing().cluster,
        tls,
        wires: HashMap::new(),
        events,
        hints,
        counters: counters.clone(),
    };
    tokio::spawn(driver.run(requests, event_queue, routing));
    counters
}

impl Driver {
    async fn run(
        mut self,
        mut request_queue: mpsc::Receiver<Request>,
        mut event_queue: mpsc::Receiver<(LinkId, Event)>,
        mut routing: watch::Receiver<Arc<Routing>>,
    ) {
        let (mut requests, mut events) = (vec![], vec![]);
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let mut tick = false;
            tokio::select! {
                taken = request_queue.recv_many(&mut requests, REQUESTS_PER_TURN_MAX) => {
                    if taken == 0 {
                        return;
                    }
                }
                _ = event_queue.recv_many(&mut events, EVENTS_QUEUED_MAX) => {}
                _ = ticks.tick(), if self.dispatcher.is_busy() => tick = true,
            }
            if routing.has_changed().unwrap_or(false) {
                self.dispatcher.set_routing(routing.borrow_and_update().clone());
            }
            self.dispatcher.set_time(Instant::now());
            events.extend(std::iter::from_fn(|| event_queue.try_recv().ok()).take(EVENTS_QUEUED_MAX));
            events.drain(..).for_each(|(link, event)| self.handle(link, event));
            requests.drain(..).for_each(|request| self.dispatcher.submit(request));
            if tick {
                for (&link, wire) in &self.wires {
                    self.dispatcher.set_arrival(link, wire.unfinished.last());
                }
                self.dispatcher.tick();
                self.wires.retain(|&link, _| !self.dispatcher.is_idle(link));
                let useless =
                    self.wires.iter().filter(|(link, _)| self.dispatcher.wants_another_connection(**link));
                useless.for_each(|(_, wire)| wire.hang_up());
            }
            self.flush();
            *self.counters.lock() = self.dispatcher.counters();
        }
    }

    fn handle(&mut self, link: LinkId, event: Event) {
        match event {
            Event::Answers(batch) => {
                if batch.epoch > self.dispatcher.epoch().0 {
                    let _ = self.hints.try_send(Some(self.dispatcher.address(link).clone()));
                }
                batch.responses.into_iter().for_each(|response| self.dispatcher.receive(link, response));
            }
            Event::Broken { connected, reason } => {
                self.wires.remove(&link);
                // A node that is short of room closes idle connections. Probes and a new map would push out those of other clients.
                if !(connected && self.dispatcher.is_at_rest(link)) {
                    self.dispatcher.broken(link, connected, reason);
                    let _ = self.hints.try_send(None);
                }
            }
        }
    }

    fn flush(&mut self) {
        for link in self.dispatcher.links_with_output() {
            let address = self.dispatcher.address(link);
            let open =
                || Wire::open(link, self.cluster, address.to_string(), self.tls.clone(), self.events.clone());
            let wire = self.wires.entry(link).or_insert_with(open);
            while let Ok(room) = wire.batches.try_reserve()
                && let Some(batch) = self.dispatcher.poll_batch(link)
            {
                room.send(batch);
            }
        }
    }
}
