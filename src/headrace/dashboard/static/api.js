// Requests to the coordinator, and the key that authorizes them.

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// Moves the key from the address bar to session storage, so that screenshots do not show it.
export function readKey() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("key")) {
    sessionStorage.setItem("key", parameters.get("key"));
    parameters.delete("key");
    history.replaceState(null, "", parameters.size ? `#${parameters}` : location.pathname);
  }
  return sessionStorage.getItem("key") ?? "";
}

export async function fetchDocument(name, parameters, timeoutMs) {
  const response = await fetch(`api/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(readKey())}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (!response.ok) throw new ApiError(response.status, await response.text());
  return response.json();
}
