# Kept messages for devices that their author had not heard of

**The problem.** A device joins on one side of a split, and a message is kept on the other ([B780](bugs/B780-kept-message-leaves-a-device-out.md)). If the join came first, the device is owed the message. If the send came first, it must never read it. No frame orders the two, so only clocks can.

| option | verdict |
| --- | --- |
| A status for a list that may be short | Tried in B479. It delivers nothing, and every sender that is out of range gets it. |
| List every device that is granted the group | Every newcomer would read what came before it. |
| Compare the two machines' wall clocks | A clock that is an hour out leaks an hour of messages. |
| Let a holder compare the join's age with the message's | A message's age is counted too low on its way, and not at all while its carrier is switched off. That also leaks. |
| Take the device's word for its age | Whoever steals a device that never joined could read all that is held. |
| Send the join's age to the author | Chosen. An age that is counted too low now errs towards withholding. The witness must be a recipient, which could hand the message over in any case. |

The gap errs the other way. There the message's age travels to the device, so time that goes uncounted can only raise a needless gap.

## What only a gap can cover

- **No recipient knew the device.** It then sends the same frames as a newcomer that lies.
- **The author's machine was rebooted in between, or the witness's was off for longer than it had known the device.** Without a trusted wall clock, its disk is the same after a minute off as after a week.
- **The author never hears of it.** Only its signature adds a device.

## A second reading

A second reader, a model, tried to tell the first two apart. Wall clocks are no evidence, the device's own word is a thief's too, and a lone author shares no event with anybody between the split and its reboot. They are limits.

One part could be told apart. A recipient that has stayed on has an upper bound on the message's age (X3), so it now adds that to the testimony, and a rebooted author signs on its word. Such a recipient could hand the message over in any case.
The first try asked the witness itself for the bound. It had none, since it had fetched its copy from the rebooted author. The bound is also loose in a view that an early call has made, since it then counts from the last roll call that this member answered.

## What was nearly missed

A device that is added gets "go" some round trips after the heal, when a live "cancel" may have come already. So an author's listing (H6) says that it has left the asker out of something recent, and the later message waits.
An ordinary joiner does not wait, since its author was in its first view. The author must therefore add no device that it saw arrive so, although a neighbour may have had the registration a moment sooner.
