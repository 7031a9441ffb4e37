// Figures in words, the colours of load, and elements. Text from the cluster is never parsed as markup.

const SHADES = [[27, 38, 60], [39, 82, 130], [44, 138, 155], [79, 209, 181], [228, 247, 200]];
const tip = document.querySelector("#tip");
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const whole = (figure) => Math.round(figure).toLocaleString("en");
export const short = (figure) => compact.format(figure < 10 ? figure.toFixed(1) : Math.round(figure)).replace("K", "k");
export const count = (many, noun) => `${whole(many)} ${noun}${many === 1 ? "" : "s"}`;
export const clock = (at) => new Date(at).toLocaleTimeString("en-GB");
export const milliseconds = (figure) => (figure == null ? "–" : figure < 100 ? figure.toFixed(1) : whole(figure));
export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const highest = (figures, least) => figures.reduce((most, figure) => Math.max(most, figure), least);

export function bytes(figure) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, figure)) / 10));
  return `${Number((figure / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** The colour of a share of the highest load, from 0 to 1. */
export function shade(share) {
  const place = Math.min(0.999, Math.max(0, share)) * (SHADES.length - 1);
  const [from, to] = SHADES.slice(Math.floor(place));
  return `rgb(${from.map((part, index) => Math.round(part + (to[index] - part) * (place % 1)))})`;
}

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children.filter(Boolean));
  return made;
}

export function showTip(pointer, title, ...lines) {
  tip.replaceChildren(element("b", "", title), ...lines.filter(Boolean).map((line) => element("p", "", line)));
  tip.hidden = false;
  const beside = (at, size, room) => Math.max(0, at + 14 + size < room ? at + 14 : at - 14 - size);
  tip.style.left = `${beside(pointer.clientX, tip.offsetWidth, innerWidth)}px`;
  tip.style.top = `${beside(pointer.clientY, tip.offsetHeight, innerHeight)}px`;
}

export function hideTip() {
  tip.hidden = true;
}

export function eventInWords({ change, nodes, names }) {
  const who = nodes > names.length ? `${whole(nodes)} nodes` : names.join(", ");
  const what = { silent: "went silent", lost: "lost a disk", back: "came back", draining: "began to drain", removed: "left" };
  return `${who} ${what[change] ?? change}`;
}
