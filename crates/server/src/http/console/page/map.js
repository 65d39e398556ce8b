// The map: a tile for each node, and in it a square for each partition that the node serves.
//
// Tiles shrink until all fit. First they lose their labels, and then each takes the colour of its
// worst or busiest partition, so that one dead or hot node in a thousand still stands out. Pointing
// at a tile gives its details, and outlines the nodes that hold its backups.

import { brief, clear, colour, font, size, whole } from "./canvas.js";

const HEIGHT = 500;
const SMALLEST_SQUARE = 4.5;
const TONES = { stalled: "bad", changing: "warm", copying: "cool" };
const canvas = document.getElementById("map");
const tip = document.getElementById("tip");

let nodes = [];
let tiles;
let pointer;

canvas.onpointermove = (event) => point([event.offsetX, event.offsetY]);
canvas.onpointerleave = () => point(undefined);

function point(position) {
  pointer = position;
  drawMap(nodes);
}

/** The grid in which `count` cells, each `shape` times as wide as it is high, come out largest. */
function fit(count, width, height, shape) {
  let best = { columns: 1, width: 0 };
  for (let columns = 1; columns <= count; columns++) {
    const cell = Math.min(width / columns, (height / Math.ceil(count / columns)) * shape);
    if (cell > best.width) best = { columns, width: cell };
  }
  return best;
}

export function drawMap(latest) {
  nodes = latest;
  const labelled = nodes.length <= 36;
  const { columns } = fit(nodes.length, canvas.clientWidth, HEIGHT, labelled ? 1.8 : 1);
  const rows = Math.ceil(nodes.length / columns);
  const gap = labelled ? 8 : nodes.length <= 300 ? 4 : 2;
  tiles = { columns, width: (canvas.clientWidth + gap) / columns, height: (HEIGHT + gap) / rows };
  canvas.style.height = `${HEIGHT}px`;

  const pen = clear(canvas);
  const partitions = nodes.map((node) => node.partitions);
  const busiest = partitions.flat().reduce((most, partition) => Math.max(most, partition.load), 1);
  const fullest = Math.max(1, ...partitions.map((list) => list.length));
  const pointed = pointer && nodes[tileAt(pointer)];
  nodes.forEach((node, index) => {
    const box = {
      x: Math.round((index % columns) * tiles.width),
      y: Math.round(Math.floor(index / columns) * tiles.height),
      width: Math.round(tiles.width - gap),
      height: Math.round(tiles.height - gap),
    };
    const trouble = { down: "bad", draining: "warm" }[node.state] ?? { page: "bad", ticket: "warm" }[node.severity];
    const outline = node === pointed ? "text" : pointed?.backups_on.includes(node.name) ? "cool" : trouble;
    const [side, above] = labelled ? [10, 32] : [3, 3];
    const grid = fit(fullest, box.width - 2 * side, box.height - above - side, 1);
    const solid = !labelled && grid.width < SMALLEST_SQUARE;
    pen.beginPath();
    pen.roundRect(box.x + 0.5, box.y + 0.5, box.width - 1, box.height - 1, labelled ? 7 : 3);
    if (trouble) pen.fillStyle = colour(trouble) + (labelled ? "22" : "dd");
    else pen.fillStyle = solid && node.partitions.length ? shade(node.partitions, busiest) : colour("tile");
    pen.fill();
    if (outline) {
      pen.strokeStyle = colour(outline);
      pen.stroke();
    }
    if (labelled) drawLabel(pen, node, box, trouble);
    if (!solid) drawPartitions(pen, node.partitions, box.x + side, box.y + above, grid, busiest);
  });
  showTip(pointed);
}

function drawLabel(pen, node, box, trouble) {
  const note = node.state !== "up" ? node.state : `${brief(node.commits)}/s`;
  pen.font = font(12);
  pen.textAlign = "right";
  pen.fillStyle = colour(trouble ?? "faint");
  pen.fillText(note, box.x + box.width - 10, box.y + 21);
  const room = box.width - 26 - pen.measureText(note).width;
  pen.font = font(13, 600);
  pen.textAlign = "left";
  pen.fillStyle = colour("text");
  pen.fillText(node.name, box.x + 10, box.y + 21, room);
}

/** The colour of the worst state among these partitions, or else of the heaviest load. */
function shade(partitions, busiest) {
  const worst = Object.keys(TONES).find((state) => partitions.some((partition) => partition.state === state));
  // By the square root, or one hot partition would leave all the others dark.
  const heat = Math.sqrt(Math.max(...partitions.map((partition) => partition.load)) / busiest);
  return worst ? colour(TONES[worst]) : `hsl(172 ${45 + 40 * heat}% ${24 + 64 * heat ** 1.4}%)`;
}

function drawPartitions(pen, partitions, x, y, grid, busiest) {
  const pitch = Math.min(grid.width, 26);
  const side = pitch - (pitch > 9 ? 2.5 : 1);
  partitions.forEach((partition, index) => {
    pen.fillStyle = shade([partition], busiest);
    pen.beginPath();
    pen.roundRect(x + (index % grid.columns) * pitch, y + Math.floor(index / grid.columns) * pitch, side, side, side / 6);
    pen.fill();
  });
}

function tileAt([x, y]) {
  return Math.floor(y / tiles.height) * tiles.columns + Math.floor(x / tiles.width);
}

function showTip(node) {
  tip.hidden = !node;
  if (!node) return;
  tip.textContent = [
    `${node.name} is ${node.state}`,
    `Machine ${node.machine}${node.zone ? `, in zone ${node.zone}` : ""}`,
    `${whole(node.commits)} commits a second for its clients`,
    `Serves ${node.partitions.length} partitions, backs up ${node.backups}`,
    `${size(node.bytes).join(" ")} of rows`,
    node.vitals?.memory_bytes ? `Memory: ${size(node.vitals.memory_bytes).join(" ")} of ${size(node.vitals.memory_limit).join(" ")}` : "",
    Number.isFinite(node.vitals?.disk_free_bytes) ? `Disk: ${size(node.vitals.disk_free_bytes).join(" ")} free` : "",
    node.backups_on.length ? `Its backups: ${node.backups_on.join(", ")}` : "",
  ].filter(Boolean).join("\n");
  const [x, y] = pointer;
  tip.style.left = `${canvas.offsetLeft + (x > canvas.clientWidth - 270 ? x - 266 : x + 16)}px`;
  tip.style.top = `${canvas.offsetTop + Math.min(y + 16, HEIGHT - tip.offsetHeight)}px`;
}
