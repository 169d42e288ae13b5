// The page knows the cluster only through the public HTTP API.

const retryMs = 1000, timeoutMs = 10_000;

export class ApiError extends Error {
  constructor({code, message}) {
    super(message);
    this.code = code;
  }
}

export const isDenial = error => ["UNAUTHENTICATED", "PERMISSION_DENIED"].includes(error.code);

export function signIn(token) {
  sessionStorage.setItem("token", token);
}

async function request(path, query, signal) {
  const token = sessionStorage.getItem("token");
  const headers = token ? {Authorization: `Bearer ${token}`} : {};
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {headers, signal});
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

export async function get(path, query, ...signals) {
  return (await request(path, query, AbortSignal.any([AbortSignal.timeout(timeoutMs), ...signals]))).json();
}

export const sleep = ms => new Promise(resolve => setTimeout(resolve, ms));

const lasts = error => error.code === "INVALID_ARGUMENT" || isDenial(error);

// persist is get, repeated after any failure that may pass. Otherwise it returns nothing.
export async function persist(path, query, signal, onError) {
  for (; !signal.aborted; await sleep(retryMs)) {
    try {
      return await get(path, query, signal);
    } catch (error) {
      if (!signal.aborted) onError(error);
      if (lasts(error)) return;
    }
  }
}

// watch calls onEvent until signal is aborted, and resumes from the last cursor
// after any failure. EventSource would do that too, but it can't send a token.
export async function watch(query, signal, onEvent, onError) {
  let after = query.after ?? "";
  while (!signal.aborted) {
    try {
      for await (const event of events(await request("watch", {...query, after}, signal))) {
        if (signal.aborted) return;
        after = event.cursor;
        onEvent(event);
      }
    } catch (error) {
      if (signal.aborted) return;
      onError(error);
      if (lasts(error)) return;
    }
    await sleep(retryMs);
  }
}

async function* events(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let chunk; !(chunk = await reader.read()).done;) {
    const messages = (text + chunk.value).split("\n\n");
    text = messages.pop();
    for (const message of messages) {
      const data = JSON.parse(message.slice(message.indexOf("\ndata: ") + "\ndata: ".length));
      if (message.startsWith("event: failure")) throw new ApiError(data);
      yield data;
    }
  }
}
