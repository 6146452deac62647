#include "media/xml.h"

#include <absl/strings/numbers.h>

#include <memory>

namespace touchline::media::xml {
namespace {

constexpr std::size_t max_text_bytes = 512;

const xmlChar* xml_text(const char* text) {
  return reinterpret_cast<const xmlChar*>(text);
}

/// Frees it.
std::string take_text(xmlChar* text) {
  const std::unique_ptr<xmlChar, xmlFreeFunc> owned(text, xmlFree);
  return owned ? std::string(std::string_view(reinterpret_cast<char*>(text)).substr(0, max_text_bytes))
               : std::string();
}

}  // namespace

bool is_named(const xmlNode* node, const char* name) {
  return node != nullptr && xmlStrEqual(node->name, xml_text(name)) != 0;
}

std::vector<xmlNode*> children(xmlNode* parent, const char* name) {
  std::vector<xmlNode*> found;
  for (xmlNode* child = xmlFirstElementChild(parent); child != nullptr;
       child = xmlNextElementSibling(child)) {
    if (is_named(child, name)) {
      found.push_back(child);
    }
  }
  return found;
}

xmlNode* last_child(xmlNode* parent, const char* name) {
  const std::vector<xmlNode*> found = children(parent, name);
  return found.empty() ? nullptr : found.back();
}

std::string attribute(const xmlNode* node, const char* name) {
  return take_text(xmlGetProp(node, xml_text(name)));
}

std::string content(const xmlNode* node) {
  return take_text(xmlNodeGetContent(node));
}

std::uint64_t number_attribute(const xmlNode* node, const char* name, std::uint64_t otherwise) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(attribute(node, name), &number) ? number : otherwise;
}

}  // namespace touchline::media::xml
