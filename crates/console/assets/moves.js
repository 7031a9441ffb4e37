// The moves in flight with their steps, and the list of events.

import { bytes, clock, element, eventInWords, whole } from "./show.js";

const MOVE_STEPS = ["copying", "joint", "new"];

export function drawMoves({ moves, ranges }) {
  const all = ranges.filter((range) => range.step).length;
  const shown = all > moves.length ? `the oldest ${moves.length} of ${whole(all)}` : `${all} in flight`;
  document.querySelector("#move-count").textContent = all ? shown : "";
  fill("#moves", moves.map(moveRow), "Every range is at rest");
}

export function drawEvents({ events }) {
  const row = (event) => element("li", event.change, eventInWords(event), element("small", "", clock(event.at_ms)));
  fill("#events", events.map(row).reverse(), "No node has come or gone");
}

function fill(list, rows, otherwise) {
  document.querySelector(list).replaceChildren(...(rows.length ? rows : [element("li", "empty", otherwise)]));
}

function moveRow(move) {
  const route = move.from && move.to ? `${move.from} → ${move.to}` : move.to ? `onto ${move.to}` : move.from && `off ${move.from}`;
  const reason = [move.reason?.replaceAll("-", " "), move.turned_back && "turning back"].filter(Boolean).join(", ");
  const heading = element("p", "", element("b", "", `Range ${move.range}`), route, element("small", "", reason));
  const names = MOVE_STEPS.includes(move.step) ? MOVE_STEPS : [move.step];
  const steps = names.map((name, index) => step(move, name, index - names.indexOf(move.step)));
  // A copy that is making progress speaks for itself.
  const waits = !move.copy && move.waits_for.length > 0 && element("small", "", `waits for ${move.waits_for.join("; ")}`);
  return element("li", "", heading, element("ol", "steps", ...steps), waits);
}

/** `ahead` is how many steps this one lies beyond the move's. */
function step({ copy }, name, ahead) {
  const made = element("li", "", name);
  let done = ahead < 0 ? 1 : ahead > 0 ? 0 : name === "copying" ? 0.02 : 0.5;
  if (ahead === 0) made.setAttribute("aria-current", "step");
  if (ahead === 0 && name === "copying" && copy) {
    const [copied, expected] = copy;
    // The size is an estimate, which a copy may outgrow.
    done = Math.min(0.95, Math.max(done, copied / Math.max(1, expected)));
    made.append(`, ${bytes(copied)}`);
  }
  made.style.setProperty("--done", `${done * 100}%`);
  return made;
}
