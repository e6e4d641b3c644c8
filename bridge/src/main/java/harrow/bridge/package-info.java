/** An MQTT server whose topics are Harrow groups. docs/mqtt.md states the mapping. */
package harrow.bridge;
