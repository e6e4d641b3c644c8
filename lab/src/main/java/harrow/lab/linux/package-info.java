/** What the lab asks of the Linux kernel: signals, tun devices, nftables and {@code /proc}. */
package harrow.lab.linux;
