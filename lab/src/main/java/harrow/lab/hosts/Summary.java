package harrow.lab.hosts;

import harrow.lab.check.Findings;
import harrow.lab.real.Strain;
import harrow.lab.report.Measurements;
import harrow.lab.schedule.Freeze;
import java.util.List;

/**
 * What one machine measured, apart from its groups' records.
 *
 * @param findings of its nodes, not of their groups
 * @param formedUs when its nodes were first in complete views; time 0 if they were not by then
 * @param clockAheadUs of machine 0's
 */
record Summary(
    List<Measurements.Node> nodes,
    Findings findings,
    List<String> notApplied,
    Strain strain,
    List<Freeze> freezes,
    long formedUs,
    long clockAheadUs,
    List<Probes.Path> paths) {}
