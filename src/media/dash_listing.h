// What a DASH manifest's attributes and descriptors say of one track (ISO 23009-1, 5.8).
#pragma once

#include <libxml/tree.h>

#include "media/track_listing.h"

namespace touchline::media {

/// Of a Representation, with what it inherits from its AdaptationSet.
track_listing read_listing(xmlNode* representation);

}  // namespace touchline::media
