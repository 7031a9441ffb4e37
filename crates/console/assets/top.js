// The busiest callers, keys and spans. They are fetched only while their view is open, so the nodes are asked only then.

import { bytes, count, element, highest, short } from "./show.js";

const PAUSE_MS = 1000;
const FETCH_TIMEOUT_MS = 20_000;
const NAMES_MAX = 8;
const FIGURES = { requests: short, writes: short, scans: short, rows: short, bytes: (rate) => bytes(Math.round(rate)) };
const isOpen = () => location.hash === "#top";

async function follow() {
  if (isOpen() && !document.hidden) {
    // The header says when the node does not answer, and the page is dimmed.
    const response = await fetch("top.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) }).catch(() => null);
    const top = response?.ok && (await response.json().catch(() => null));
    if (top) draw(top);
  }
  setTimeout(follow, isOpen() ? PAUSE_MS : PAUSE_MS / 5);
}

function draw({ total, callers, keys, spans, nodes, silent }) {
  const others = silent.length > NAMES_MAX ? ` and ${silent.length - NAMES_MAX} more` : "";
  document.querySelector("#top-source").replaceChildren(
    `${short(total.requests)} requests, ${short(total.rows)} rows and ${FIGURES.bytes(total.bytes)} a second on ${count(nodes, "node")}, `,
    "estimated over the last five to ten seconds. ",
    element("b", "", silent.length && `No figures from ${silent.slice(0, NAMES_MAX).join(", ")}${others}.`),
  );
  const caller = ["Main caller", (row) => row.main_caller ?? "several"];
  table("callers", callers, ["Caller", (row) => row.caller], Object.keys(FIGURES), ["From", (row) => row.from]);
  table("keys", keys, ["Key", (row) => row.key], ["requests", "writes", "bytes"], caller);
  table("spans", spans, ["Span", span], ["scans", "rows", "bytes"], caller);
}

const span = ({ start, end, reverse }) => `${start || "the first key"} to ${end ?? "the last key"}${reverse ? ", in reverse" : ""}`;

/** The first and last columns are each a title, and a function that gives a row's words. */
function table(id, rows, [firstTitle, first], figures, [lastTitle, last]) {
  const place = document.querySelector(`#top-${id}`);
  if (!rows?.length)
    return place.replaceChildren(element("p", "empty", rows ? "None lately" : "Your certificate may not see keys"));
  const most = highest(rows.map((row) => row.per_second.rows), 0.01);
  const line = (row) => {
    const name = element("td", "", first(row));
    name.style.setProperty("--share", `${(100 * row.per_second.rows) / most}%`);
    const cells = figures.map((figure) => element("td", "figure", FIGURES[figure](row.per_second[figure])));
    return element("tr", "", name, ...cells, element("td", "", last(row)));
  };
  const titles = figures.map((figure) => element("th", "figure", `${figure}/s`));
  const head = element("tr", "", element("th", "", firstTitle), ...titles, element("th", "", lastTitle));
  place.replaceChildren(element("table", "", head, ...rows.map(line)));
}

function choose() {
  document.querySelector("#cluster-view").hidden = isOpen();
  document.querySelector("#top-view").hidden = !isOpen();
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = (link.hash === "#top") === isOpen() ? "page" : null;
}

addEventListener("hashchange", choose);
choose();
follow();
