const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const ratioFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });

export const formatCount = (count) => countFormat.format(count);
export const formatRatio = (ratio) => ratioFormat.format(ratio);
export const formatShare = (share) => `${Math.round(100 * share)}%`;

export function formatSize(sizeBytes) {
  for (const [unit, exponent] of [["TiB", 40], ["GiB", 30], ["MiB", 20], ["KiB", 10]]) {
    if (sizeBytes >= 2 ** exponent) return `${(sizeBytes / 2 ** exponent).toFixed(1)} ${unit}`;
  }
  return `${sizeBytes} B`;
}

export function formatDuration(durationSeconds) {
  if (durationSeconds === null) return "–";
  const seconds = Math.round(durationSeconds);
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

export function formatResources(resources) {
  return Object.entries(resources).map(([name, amount]) => `${name}=${amount}`).join(" ");
}

const timeFormat = new Intl.DateTimeFormat("en-GB", {
  day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit",
});

export const formatTime = (timeMs) => timeFormat.format(timeMs);
