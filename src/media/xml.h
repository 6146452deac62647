// Reads the elements of a document that libxml2 has parsed. Any node may be null, and then has nothing.
#pragma once

#include <libxml/tree.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::media::xml {

using document = std::unique_ptr<xmlDoc, decltype(&xmlFreeDoc)>;

/// Null if it is not XML. Nothing that it refers to is fetched.
document parse(std::string_view text);
/// For an element's content, or an attribute's value in double quotes.
std::string escape(const std::string& text);

bool is_named(const xmlNode* node, const char* name);
std::vector<xmlNode*> children(xmlNode* parent, const char* name);
xmlNode* last_child(xmlNode* parent, const char* name);

constexpr std::size_t max_text_bytes = 512;

/// These two give only the first bytes of a long text.
std::string attribute(const xmlNode* node, const char* name);
std::string content(const xmlNode* node, std::size_t max_bytes = max_text_bytes);

std::uint64_t number_attribute(const xmlNode* node, const char* name, std::uint64_t otherwise);

}  // namespace touchline::media::xml
