// Calls the endpoints of the server that served the page.

const requestTimeoutMilliseconds = 20000;

/** Moves the token from the address bar into the tab's storage, so that a shared link or screen does not show it. */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token === null) return;
  sessionStorage.setItem('token', token);
  history.replaceState(null, '', location.pathname);
}

async function sendRequest(endpoint, request, signal) {
  const headers = { 'Content-Type': 'application/json' };
  const token = sessionStorage.getItem('token');
  if (token !== null) headers.Authorization = `Bearer ${token}`;
  const response = await fetch(`api/${endpoint}`, { method: 'POST', headers, body: JSON.stringify(request), signal }).catch((cause) => {
    throw new Error(`${location.host} does not answer${token === null ? '' : '; check that `siteshift dashboard` is running'}`, { cause });
  });
  if (response.ok) return response;
  const isJSON = response.headers.get('Content-Type') === 'application/json';
  throw new Error(isJSON ? (await response.json()).message : await response.text());
}

export async function callEndpoint(endpoint, request = {}) {
  return (await sendRequest(endpoint, request, AbortSignal.timeout(requestTimeoutMilliseconds))).json();
}

/** Runs command, passes each event to onEvent, and returns the result. Aborting signal detaches from the command. */
export async function runCommand(command, onEvent, signal) {
  const reader = (await sendRequest('command', command, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = '';
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (partialLine + chunk.value).split('\n');
    partialLine = lines.pop();
    for (const { event, result, error } of lines.map((line) => JSON.parse(line))) {
      if (error) throw new Error(error);
      if (result) return result;
      onEvent(event);
    }
  }
  throw new Error('the connection ended before the result');
}
