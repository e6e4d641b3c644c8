/** Delay, jitter, loss and uplink queues for real packets, on kernels with or without netem. */
package harrow.lab.delay;
