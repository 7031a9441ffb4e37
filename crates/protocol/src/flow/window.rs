//! How many calls may be under way at one place: a node, a range or a key.
//!
//! Beyond what the place can carry, more calls only take longer. So each answer that took longer than a target shrinks the
//! window, and each that took less widens it. A window also gains a little in each round trip, which evens out the shares of
//! the coordinators that send to one place.

use std::time::Duration;

/// The least for calls that a node works on itself. With fewer, its turns and packets would be nearly empty.
pub(super) const OWN_WINDOW_MIN: usize = 64;
/// The most that one answer changes the size by, beside that gain. A round trip can thus take a quarter off.
const STEP_MAX: f32 = 0.25;
/// What a window has beyond twice the calls under way, at which it is far from holding any back.
const SLACK: f32 = 8.0;

#[derive(Clone, Copy)]
pub(super) struct Window {
    size: f32,
    under_way: usize,
}

/// How an answer's time compares with its target: from -1 if it was endless, to 1 if it took none.
#[derive(Clone, Copy)]
pub(super) struct Margin(f32);

impl Margin {
    pub const WIDEST: Self = Self(1.0);
    pub const WORST: Self = Self(-1.0);

    pub fn of(took: Duration, target: Duration) -> Self {
        let (took, target) = (took.as_secs_f32(), target.as_secs_f32());
        Self((target - took) / target.max(took).max(f32::MIN_POSITIVE))
    }

    pub fn is_late(self) -> bool {
        self.0 < 0.0
    }
}

impl Window {
    pub fn new(size: usize) -> Self {
        Self { size: size as f32, under_way: 0 }
    }

    /// For a place that had none. The later the answer that shows the need, the smaller it is.
    pub fn after(margin: Margin, least: usize) -> Self {
        Self { size: (SLACK * (1.0 + margin.0.min(0.0))).max(least as f32), under_way: 0 }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    pub fn room(&self) -> usize {
        self.size().saturating_sub(self.under_way)
    }

    pub fn is_roomy(&self) -> bool {
        self.size >= self.roomy_size()
    }

    fn roomy_size(&self) -> f32 {
        2.0 * self.under_way as f32 + SLACK
    }

    pub fn enter(&mut self) {
        self.under_way += 1;
    }

    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// A call from before the window has been answered. The less late that was, the more of its place is kept for another.
    pub fn inherit(&mut self, margin: Margin) {
        self.size += 1.0 + margin.0.min(0.0);
    }

    /// Takes in an answer that did not wait for others at this place. The window may be what keeps the place so prompt, so
    /// it still grows only by steps.
    pub fn relax(&mut self) {
        self.size = (self.size + STEP_MAX).max(SLACK);
    }

    pub fn widen_to(&mut self, size: usize) {
        self.size = self.size.max(size as f32);
    }

    /// Takes in an answer. That does not shrink it below `least`, or widen it beyond `most`.
    pub fn steer(&mut self, margin: Margin, least: usize, most: usize) {
        let size = if margin.is_late() { self.size.min(self.roomy_size()) } else { self.size };
        let steered = size + STEP_MAX * (margin.0 + 1.0 / size);
        self.size = steered.clamp(self.size.min(least as f32), self.size.max(most as f32));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The place answers one call each millisecond, in order, and both coordinators always have more.
    #[test]
    fn unequal_windows_come_to_share_a_place_evenly_near_the_target() {
        let (mut windows, mut queue) = ([Window::new(1000), Window::new(1)], VecDeque::new());
        for now in 0..30_000 {
            for (index, window) in windows.iter_mut().enumerate() {
                while window.room() > 0 {
                    window.enter();
                    queue.push_back((index, now));
                }
            }
            let (index, began) = queue.pop_front().expect("the place is never idle");
            windows[index].leave();
            windows[index].steer(
                Margin::of(Duration::from_millis(now - began), Duration::from_millis(50)),
                1,
                4096,
            );
        }
        let sizes = windows.map(|window| window.size());
        assert!(sizes.iter().all(|size| (22..32).contains(size)), "{sizes:?}");
    }
}
