// Fetches the cluster's picture and draws it. A hidden tab fetches nothing, which lets the node stop gathering.

import { drawChart } from "./charts.js";
import { drawMosaic } from "./mosaic.js";
import { drawEvents, drawMoves } from "./moves.js";
import { chooseNodes, drawNodes, isUp } from "./nodes.js";
import "./top.js";
import { clock, count, element, milliseconds, whole } from "./show.js";

const PAUSE_MIN_MS = 1000;
/** Well within the time for which a node goes on gathering after a request. */
const PAUSE_MAX_MS = 5000;
const FETCH_TIMEOUT_MS = 20_000;
/** Above the lag that the longest tick gives. */
const ARCHIVE_LATE_MS = 90_000;
const find = document.querySelector("#find");

let picture = null;
/** What the pointer rests on: a node's name, or a range's id. */
let pointed = {};

async function follow() {
  if (!document.hidden) {
    try {
      const response = await fetch("picture.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
      if (!response.ok) throw new Error(await response.text(), { cause: response });
      picture = await response.json();
      document.body.classList.remove("stale");
      draw();
    } catch (error) {
      document.body.classList.add("stale");
      say("unavailable", error.cause ? error.message : "This node does not answer. Any other node serves the same console.");
    }
  }
  setTimeout(follow, Math.min(PAUSE_MAX_MS, picture?.period_ms ?? PAUSE_MIN_MS));
}

function draw() {
  drawSummary(picture);
  if (document.querySelector("#cluster-view").hidden) return;
  drawChart(document.querySelector("#throughput"), picture, ["answered", "failed"]);
  drawChart(document.querySelector("#latency"), picture, ["p99_ms", "p50_ms"]);
  drawMoves(picture);
  drawEvents(picture);
  drawNodes(picture, (node) => point({ node }));
  drawChoice();
}

function point({ node, range }) {
  if (node === pointed.node && range === pointed.range) return;
  pointed = { node, range };
  drawChoice();
}

/** A node that is pointed at or searched for lights up its ranges, and a range its nodes. */
function drawChoice() {
  const wanted = pointed.node ?? find.value.trim();
  const exact = picture.nodes.some((node) => node.name === wanted);
  const matches = (node) => (exact ? node.name === wanted : node.name.includes(wanted));
  const named = wanted ? new Set(picture.nodes.flatMap((node, index) => (matches(node) ? [index] : []))) : null;
  const range = picture.ranges.find((range) => range.id === pointed.range);
  chooseNodes(range ? new Set(range.holders) : named);
  const isChosen = named && ((range) => range.holders.some((node) => named.has(node)));
  drawMosaic(picture, isChosen, (range) => point({ range: range?.id }));
}

function drawSummary({ host, epoch, nodes, ranges, points, archive }) {
  const now = points.at(-1);
  const having = (health) => ranges.filter((range) => range.health === health).length;
  const [degraded, unavailable] = [having("degraded"), having("unavailable")];
  const down = nodes.filter((node) => !isUp(node));
  const failing = Object.keys(archive?.failures ?? {}).length;
  const isLate = archive && (archive.lag_ms ?? Infinity) > ARCHIVE_LATE_MS;
  const unbased = archive?.ranges_without_base.length;
  const troubles = [
    down.length && (down.length === 1 ? `${down[0].name} is ${down[0].state}` : `${count(down.length, "node")} down`),
    unavailable && `${count(unavailable, "range")} without a majority`,
    degraded && `${count(degraded, "range")} degraded`,
    !unavailable && "every range has a majority",
    failing && `${count(failing, "node")} cannot write to the archive`,
    isLate && `range ${archive.slowest_range} holds back the archive`,
    unbased && `the archive has no base of ${count(unbased, "range")}`,
  ];
  if (unavailable || degraded || down.length || failing || isLate || unbased)
    say(unavailable ? "unavailable" : "degraded", troubles.filter(Boolean).join(" · "));
  else say("good", "Every node and range is healthy");
  document.querySelector("#source").textContent = `as ${host} sees it${now ? ` at ${clock(now.at_ms)}` : ""}`;

  const figure = (title, value, unit, tone) =>
    element("div", "", element("dt", "", title), element("dd", tone, value, unit && element("small", "", unit)));
  const moving = ranges.filter((range) => range.step).length;
  const share = now?.fast_path_share;
  document.querySelector("#figures").replaceChildren(
    figure("Answered", now ? whole(now.answered) : "–", "/s"),
    figure("Latency, p50", milliseconds(now?.p50_ms), "ms"),
    figure("Latency, p99", milliseconds(now?.p99_ms), "ms"),
    figure("Fast path", share == null ? "–" : whole(100 * share), "%"),
    figure("Nodes up", whole(nodes.length - down.length), `of ${whole(nodes.length)}`, down.length ? "degraded" : ""),
    figure("Ranges", whole(ranges.length), moving > 0 && `· ${whole(moving)} moving`),
    ...(archive ? [figure("Archive lag", archive.lag_ms == null ? "–" : (archive.lag_ms / 1000).toFixed(1), "s", isLate ? "degraded" : "")] : []),
    figure("Epoch", whole(epoch)),
  );
}

function say(tone, words) {
  const verdict = document.querySelector("#verdict");
  verdict.className = tone;
  if (verdict.textContent !== words) verdict.textContent = words;
}

find.oninput = () => picture && drawChoice();
onresize = onhashchange = () => picture && !document.body.classList.contains("stale") && draw();
follow();
