# `cp` and Ctrl-C did not name a folder that was out of reach

**Found by** a model that [tried to break 0.4.0](../trying-to-break-0.4.md).

| showed | cause | fix |
|---|---|---|
| `cp` gave versions that the host had replaced, with no word | The chip had a note for it, and the command dropped the notes of a copy that succeeded | It prints them. The status stays 0, since it may be the only way to confirmed changes |
| `--timeout` of an `exec --in` said that the chip does not answer | Nothing woke the launch when its job was stopped | A stop wakes it |
| After Ctrl-C such a visitor stayed in `jobs` | A signal waited for the first process, which waited for the folder | A signal that asks for the end cuts that launch short, with the signal's status |
| Ctrl-C of a job whose server is stopped blamed the chip | A signal waits until the chip has the host's changes, and the client could not tell that from silence | The anchor tells a client that wants its job over while that waits for folders |

**Not chosen** To let the signal pass the folder's check. A handler could then miss what the host had changed before it.

**Tests** `TestACopyFromAFolderThatIsAwaySaysSo`, `TestCtrlCEndsAVisitorThatWaitsForItsFolder`, `TestCtrlCBlamesASilentServerAndNotTheChip`, `TestWhatWaitsForAFolderCanBeKilled`.
