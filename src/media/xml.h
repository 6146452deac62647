// Reads the elements of a document that libxml2 has parsed. Any node may be null, and then has nothing.
#pragma once

#include <libxml/tree.h>

#include <cstdint>
#include <string>
#include <vector>

namespace touchline::media::xml {

bool is_named(const xmlNode* node, const char* name);
std::vector<xmlNode*> children(xmlNode* parent, const char* name);
xmlNode* last_child(xmlNode* parent, const char* name);

/// These two give the first 512 bytes.
std::string attribute(const xmlNode* node, const char* name);
std::string content(const xmlNode* node);

std::uint64_t number_attribute(const xmlNode* node, const char* name, std::uint64_t otherwise);

}  // namespace touchline::media::xml
