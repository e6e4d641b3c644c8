/** How a part of the node that belongs to no one group plugs into the engine. */
package harrow.protocol.service;
