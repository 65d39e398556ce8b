// What the plots and the map share: colours, numbers and a canvas that is sharp on any screen.

const style = getComputedStyle(document.documentElement);

export const colour = (name) => style.getPropertyValue(`--${name}`);
export const font = (size, weight = 400) => `${weight} ${size}px ${style.fontFamily}`;
export const whole = (number) => Math.round(number).toLocaleString("en");
export const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;
/** For a number that has a unit, or stands in a column. */
export const plain = (number) => (number > 0 && number < 0.01 ? "<0.01" : threeDigits(number));
export const clock = (millis) => new Date(millis).toLocaleTimeString("en-GB");

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return [(bytes / 1024 ** power).toFixed(power ? 1 : 0), ["B", "KiB", "MiB", "GiB", "TiB"][power]];
}

/** Clears a canvas, and returns a pen that draws on it in CSS pixels. */
export function clear(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  return pen;
}
