//! Looks for a cycle in what must precede what, and shortens it until a person can follow it.
//!
//! Real time would need an edge for most pairs of runs. Instead each end gets a vertex on a
//! timeline: a run leads to its end, each end to the next, and the last end before a start to the
//! run that starts.

use std::collections::VecDeque;

use crate::group::Groups;
use crate::outcome::Run;
use crate::show::text;
use crate::{Anomaly, Kind};

/// Why one run precedes another. The number is that of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Overwritten(usize),
    Seen(usize),
    Missed(usize),
    Time,
}

#[derive(Clone, Copy)]
struct Edge {
    from: usize,
    to: usize,
    reason: Reason,
}

#[derive(Default)]
pub struct Graph {
    edges: Vec<Edge>,
    /// Where each vertex's edges begin, once they are sorted.
    offsets: Vec<usize>,
}

impl Graph {
    /// How many runs of the first cycle found are searched for a shorter one.
    const SEARCHES: usize = 16;

    pub fn add(&mut self, from: usize, to: usize, reason: Reason) {
        if from != to {
            self.edges.push(Edge { from, to, reason });
        }
    }

    pub fn acyclic(mut self, runs: &[Run], groups: &Groups) -> Result<(), Anomaly> {
        self.add_timeline(runs);
        let Some(suspects) = self.any_cycle() else { return Ok(()) };
        let suspects: Vec<_> = suspects.into_iter().filter(|&vertex| vertex < runs.len()).collect();
        let searched = suspects.iter().step_by(suspects.len().div_ceil(Self::SEARCHES));
        let cycles = searched.map(|&run| self.shortest_cycle(run, runs.len()));
        Err(explain(&cycles.min_by_key(Vec::len).unwrap_or_default(), runs, groups))
    }

    fn add_timeline(&mut self, runs: &[Run]) {
        let counted = || runs.iter().enumerate().filter(|(_, run)| run.looked());
        let mut ends: Vec<_> = counted().filter_map(|(index, run)| Some((run.end?.time, index))).collect();
        ends.sort_unstable();
        for (vertex, &(_, run)) in (runs.len()..).zip(&ends) {
            self.add(run, vertex, Reason::Time);
            self.add(vertex, vertex + 1, Reason::Time);
        }
        for (index, run) in counted() {
            if let Some(last) = ends.partition_point(|&(end, _)| end < run.start.time).checked_sub(1) {
                self.add(runs.len() + last, index, Reason::Time);
            }
        }
        self.edges.sort_by_key(|edge| edge.from);
        self.offsets = vec![0; runs.len() + ends.len() + 2];
        self.edges.iter().for_each(|edge| self.offsets[edge.from + 1] += 1);
        (1..self.offsets.len()).for_each(|vertex| self.offsets[vertex] += self.offsets[vertex - 1]);
    }

    fn vertices(&self) -> usize {
        self.offsets.len() - 1
    }

    fn leaving(&self, vertex: usize) -> std::slice::Iter<'_, Edge> {
        self.edges[self.offsets[vertex]..self.offsets[vertex + 1]].iter()
    }

    fn any_cycle(&self) -> Option<Vec<usize>> {
        let (mut entered, mut left) = (vec![false; self.vertices()], vec![false; self.vertices()]);
        let mut path = vec![];
        for root in 0..self.vertices() {
            if !std::mem::replace(&mut entered[root], true) {
                path.push((root, self.leaving(root)));
            }
            while let Some((vertex, edges)) = path.last_mut() {
                match edges.find(|edge| !left[edge.to]) {
                    Some(&Edge { to, .. }) if entered[to] => {
                        return Some(path.iter().map(|step| step.0).skip_while(|&step| step != to).collect());
                    }
                    Some(&Edge { to, .. }) => {
                        entered[to] = true;
                        path.push((to, self.leaving(to)));
                    }
                    None => {
                        left[*vertex] = true;
                        path.pop();
                    }
                }
            }
        }
        None
    }

    /// The cycle through `origin` with the fewest runs, as edges between runs.
    fn shortest_cycle(&self, origin: usize, runs: usize) -> Vec<Edge> {
        let mut arrivals: Vec<Option<Edge>> = vec![None; self.vertices()];
        let mut queue = VecDeque::from([origin]);
        while let Some(vertex) = queue.pop_front().filter(|_| arrivals[origin].is_none()) {
            let from = arrivals[vertex].filter(|_| vertex >= runs).map_or(vertex, |arrival| arrival.from);
            for edge in self.leaving(vertex) {
                if arrivals[edge.to].is_none() {
                    arrivals[edge.to] = Some(Edge { from, ..*edge });
                    if edge.to < runs { queue.push_back(edge.to) } else { queue.push_front(edge.to) }
                }
            }
        }
        let earlier = |edge: &Edge| arrivals[edge.from].filter(|_| edge.from != origin);
        let mut cycle: Vec<_> = std::iter::successors(arrivals[origin], earlier).collect();
        cycle.reverse();
        cycle.dedup_by(|next, edge| {
            let chained = next.reason == edge.reason && matches!(edge.reason, Reason::Overwritten(_));
            if chained {
                edge.to = next.to;
            }
            chained
        });
        cycle
    }
}

fn explain(cycle: &[Edge], runs: &[Run], groups: &Groups) -> Anomaly {
    let mut story = String::from("each of these must precede the next:");
    let list = |group: usize| text(groups.all[group].list);
    for &Edge { from, to, reason } in cycle {
        let (one, next) = (runs[from].call, runs[to].call);
        story += &match reason {
            Reason::Overwritten(group) => format!("\n  #{one} wrote {} before #{next} did", list(group)),
            Reason::Seen(group) => format!("\n  #{one} wrote {}, and #{next} saw it", list(group)),
            Reason::Missed(group) => format!("\n  #{one} saw {} without #{next}'s write", list(group)),
            Reason::Time => format!("\n  #{one} ended before #{next} began"),
        };
    }
    Anomaly::new(Kind::Cycle, cycle.iter().flat_map(|edge| runs[edge.from].calls()), story)
}
