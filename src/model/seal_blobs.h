// What must be kept for as long as a seal is, in the live store and in the archive.
#pragma once

#include <set>
#include <string>

#include "model/match.pb.h"

namespace touchline::model {

/// The hash of each logo and crest.
std::set<std::string> images_named(const google::protobuf::RepeatedPtrField<sponsor>& sponsors,
                                   const looks& shown);

/// The hash of every blob that the seal names.
std::set<std::string> blobs_named(const seal& sealed);

}  // namespace touchline::model
