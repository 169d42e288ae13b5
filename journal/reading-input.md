# Every flag, variable and file is read by one package, and its help says how

**Problem.** Each flag and file had its own parser. Of 43 ordinary spellings that an independent review tried, 12 took another meaning in silence and 20 were refused. A zone with a trailing space put all three copies of 27 shards in one real zone, and `TIDELINE_CERTS` beat a read-only `--token`. Now each of the 43 gives the clean result, or a message that names the cause. [The rules](../docs/command-line.md) are in the docs.

## How a flag gets its reader

| option | verdict |
| --- | --- |
| A flag type for each kind, used in place of pflag's | The next flag can still be a plain `StringVar`. It would also have meant editing every command. |
| A table from each flag's name to its kind | One name has different kinds in different commands, such as `--shards`. |
| **By pflag's type, and for text by the placeholder in the help** | Chosen. Every flag is wrapped when the commands are built, so none can be missed, and the help can't differ from the rule. A test fails on an unknown placeholder, and walks each flag, variable and argument through its forms. |

## What is refused, though it could be guessed

- **`token create --write s,t`.** Names may have commas. Splitting would turn an old script's one prefix into two wider ones.
- **`--meta zone=a,rack=b`.** A value like `host=a,port=1` was stored whole, so either reading changes some script in silence. `tags=a,b` has one reading, and is taken.
- **`TIDELINE_TOKEN` beside `TIDELINE_CERTS`.** Choosing the weaker would be safe, but a token file and a token have no order, and one rule is easier to learn.
- **Commas in numbers.** `1,500GB` is a thousand times more in some countries than in others.

## What is left as it is

- **A path that exists.** A node that was started with a CR at the end of `--data` has its disk there. Trimming would bring it back empty.
- **Capitals in a zone.** Folding them would change what status prints for zones that are right. Status fails instead while two zones differ only so.
- **Payloads.** Only a byte order mark changes lines of standard input. Of 19 generated variants of a file of JSON lines, those that differed in encoding or line ends gave the same events, and those that changed the JSON were stored as they were, as they should be.

## Libraries

Decoding is `BOMOverride` from golang.org/x/text. It waits for three bytes, so `echo a` into a pipe that stays open would be held back: input whose first byte can't begin a mark goes round it.
Workloads use hujson. Units of size come from go-humanize, but not its numbers, since it drops commas. Prometheus's durations have days, but no fractions, `min` or spaces, so durations have a reader of their own, which a fuzzer compares with Go's.

## HTTP

`"events": ["paid"]` is valid base64, and no server can tell that it was meant as text, so that form stays. Two are added: the body as the event, and `"text"`.

| option | verdict |
| --- | --- |
| Choose the raw form by `Content-Type` | `curl -d` sends the same type for both, and a JSON event is `application/json` too. |
| **Choose it by `stream` in the query** | Chosen. A query on a POST used to be refused, so no caller changes meaning. |
| Text in answers only on request | Whoever appends `paid` and reads with curl should see it. The price is that a text payload takes 2.3 times its size in an answer, and not 1.3. |
| Text for all valid UTF-8, as on the command line | A payload of zeros would take six bytes for each, so control characters leave it out. |
